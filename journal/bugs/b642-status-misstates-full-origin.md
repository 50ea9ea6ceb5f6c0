# B642: `status` says that a full origin answers 503

- **Found by:** an independent test (a model).
- **Symptom:** that origin answers 200 from its peers' copies.
- **Cause:** the message predates remote reads.
- **Fix:** the impact says that the origin serves the files from the others' copies.
- **Cost:** none.
- **Test:** `scripts/test-regressions B642`.
