# W608: `splitkey proxy` starts a pipelined response with the old version after a confirmed publish

- **Found by:** an independent test (a model).
- **Symptom:** an index behind a package of 400 kB had the old content, although the publish had exited a second before its first byte. Release 0.4.0 sent the new one.
- **Cause:** to save a round trip for each package (H131), the proxy trusted a version for 2 s or a window of bytes.
- **Fix:** a response starts only on an answer that arrived at most 25 ms before its turn. Release 0.4.0's answer arrived just after it, and either is already half a round trip old.
  Revalidations are sent in batches, so responses that follow each other without a wait share one round trip. A batch has at most twice as many as the previous one served ([B1321](b1321-proxy-repeats-revalidations.md)).
- **Rejected:** the window only for immutable files. A takedown or a removal changes those too, and other pools would pay a round trip for each package.
- **Cost:** see the table in [shared-proxy.md](../shared-proxy.md#pipelines).
- **Tests:** `W608`, and `H131` for the speed.
