# H604: the loss of the marker stopped all uncached reads and all publishes

- **Found by:** an independent test (a model).
- **Symptom:** every origin said that the bucket was not that of the site, and `restore` refused it.
- **Cause:** the marker was the only proof of the bucket's identity, and the probe of its health.
- **Fix:** the marker's second key or any recorded object proves the bucket too, for `restore` as well, and the origins then write the marker again. Only reads of objects count for health.
- **Cost:** an origin with a wrong bucket sends up to eight more requests in each check.
- **Test:** `scripts/test-regressions H604`.
