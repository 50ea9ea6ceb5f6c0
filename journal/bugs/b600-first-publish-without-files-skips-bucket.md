# B600: a site stayed on local disks if its first publish had no file

- **Found by:** an independent test (a model).
- **Symptom:** later publishes filled the disks of origins that had `[store]`.
- **Cause:** the site adopted its bucket at the first question about missing blobs, and only in generation 0.
- **Fix:** it adopts the bucket when the first publication begins.
- **Cost:** the first command of such a site needs the bucket, even if it has no content.
- **Test:** `scripts/test-regressions B600`.
