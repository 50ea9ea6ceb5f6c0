# H1123: a leader with a silent bucket delayed small publishes by 30 s after a restore

- **Found by:** an independent test (a model), before the release.
- **Symptom:** until the restored site had listed its objects, each small publish of stored content took 30 s through any origin, with its `Prepare` open.
- **Cause:** since the fix of [B1041](b1041-small-publish-declined-with-bucket.md) the leader asks its bucket about unchecked objects. The timeout of 2 s covered only the upload.
- **Fix:** the timeout covers both, and a failure of either leaves small publishes to their own origins for a minute.
- **Cost:** none.
- **Test:** `scripts/test-regressions H1123`.
