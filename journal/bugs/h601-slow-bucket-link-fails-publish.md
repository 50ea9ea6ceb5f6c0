# H601: a large publish never passes a slow link to the bucket (open)

- **Found by:** an independent test (a model).
- **Symptom:** over 40 Mbit/s, a publish of 384 MiB failed after 100 s and had recorded no object. The same files succeeded in batches of 64 MiB.
- **Cause:** an origin runs up to 64 PUTs at once, and each has a fixed total timeout, which they all reach together.
- **Untried remedy:** bound the PUTs of the whole origin, and time out only without progress.
- **Test:** `scripts/test-regressions H601`, an expected failure.
