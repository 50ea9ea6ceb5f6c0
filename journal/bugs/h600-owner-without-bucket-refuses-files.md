# H600: healthy origins refused the uncached files of an owner that could not reach the bucket

- **Found by:** an independent test (a model).
- **Symptom:** under steady traffic, a third of the uncached files got 503 after 6 s.
- **Cause:** the owner retried for 30 s, and the other origin kept waiting because the owner sent it other content.
- **Fix:** an owner refuses a segment that it has not cached as soon as its bucket counts as failing. The other origin then reads the bucket itself.
- **Cost:** one refused request for each such segment.
- **Test:** `scripts/test-regressions H600`.
