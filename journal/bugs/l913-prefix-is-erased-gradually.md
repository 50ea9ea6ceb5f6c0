# L913: a publish uploaded nothing to a prefix that was erased while the origins ran

- **Found by:** an independent test (a model), from reading the code.
- **Symptom:** `store move bucket` and `publish` exited with 0, and the bucket had none of the files.
- **Cause:** the fix of [L732](l732-emptied-bucket.md) noticed the loss only by the absence of the marker, which running origins write again while any object remains. Its case stops the origins first.
- **Fix:** each check of unchanged files probes the object of a random one. If that is absent, all objects count as unchecked: publishes ask for each, and the leader lists them at once. Every origin now keeps reading the key that records this. Probing random objects of the site instead would miss the second source once the first is published again.
- **Cost:** one GET of a byte for each batch of directories of a publish, and one more GET every 10 s at each origin. A loss of few objects is still found only by a read or the scrub.
- **Test:** `scripts/test-regressions L913`.
