# H615: a copy that was kept for a damaged object was never used

- **Found by:** an independent test (a model).
- **Symptom:** the other origins answered 503 for a file of which one origin had an intact copy.
- **Cause:** nothing uploaded the copy, and origins did not ask each other for a blob with a location.
- **Fix:** the audit that finds the copy uploads it and reads it back. Until then, the other origins ask their peers for a damaged blob.
- **Cost:** several holders may each upload the file; all objects but the last are retired.
- **Test:** `scripts/test-regressions H615`. The case of L251 now accepts a new object in place of the kept copy.
