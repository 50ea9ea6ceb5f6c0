# X898: a brief 404 ended a redaction

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** a gateway answered all reads with 404 for 3 s, from the redaction's read on. The content stayed for `store.deletion_delay`, with a healthy `status`.
- **Cause:** any 404 without `NoSuchBucket` counted as proof that the pack was deleted.
- **Fix:** a redaction that has written nothing ends only once the marker has been read after it, as the record of damage does.
- **Cost:** two small reads for each pack that a new collector finds redacted.
- **Test:** `scripts/test-regressions X898`.
