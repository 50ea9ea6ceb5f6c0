# H802: a slow bucket keeps counting as failing (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** after a short outage, a bucket that answers in 2 s left uncached files at 503 for the 30 s observed. Without the outage, the same bucket served them.
- **Cause:** only a probe ends the failure, and its timeout is 1.5 s.
- **Untried remedy:** give the probe the timeout of a read.
- **Test:** `scripts/test-regressions H802`, an expected failure.
