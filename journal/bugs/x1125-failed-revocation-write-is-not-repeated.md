# X1125: a failed write of an origin's revocations was not repeated

- **Found by:** an independent test (a model), before the release.
- **Symptom:** after a disk had been full during `revoke`, the file `revoked` lacked that credential until the next change of the settings. After a restart without a quorum, the origin has no other list.
- **Cause:** each log entry used to repeat the write. The task now wakes only for [changes of the settings](../publish-cost.md).
- **Fix:** it repeats a failed write every 5 s.
- **Cost:** a warning every 5 s while the write fails.
- **Test:** `scripts/test-regressions X1125`.
