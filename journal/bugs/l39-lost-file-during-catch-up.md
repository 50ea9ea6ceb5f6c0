# L39: a publish during a catch-up did not upload a lost file

- **Found by:** the records tester (a model).
- **Symptom:** after `recover --accept-data-loss`, a publish through an empty origin exited with 0, and a file that no origin had stayed at 503.
- **Cause:** a blob counted as lost only after a whole round of repair.
- **Fix:** an origin that lacks blobs asks the members for their reports when a publish begins, and names the blobs that all of them lack.
- **Cost:** those reports, with up to 3 s for a silent member while a blob is lost. A publish also waits until a started origin has listed its store.
- **Test:** `L39`.
