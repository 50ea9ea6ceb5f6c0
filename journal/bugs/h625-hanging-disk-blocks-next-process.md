# H625: an edge with a hanging disk could not be started again

- **Found by:** an independent test (a model).
- **Symptom:** after SIGTERM, the next process failed with "Address already in use" for as long as the extra disk hung.
- **Cause:** the disk's probe thread sat in an uninterruptible write, which kept the process and its listeners alive.
- **Fix:** after SIGTERM or SIGINT, a node releases its listeners as in a handover, and waits until their owners have closed them.
- **Rejected:** `shutdown` on the sockets, which would also end a successor's copies.
- **Cost:** a few milliseconds at each exit, and at most 0.5 s.
- **Test:** `scripts/test-regressions H625`.
