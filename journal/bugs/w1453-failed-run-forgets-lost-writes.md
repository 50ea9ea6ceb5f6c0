# W1453: one failed run after a restore makes rsync's list without marks forget the lost writes

- **Found by:** the seeded test of the manual's job with `RSYNC_JOB_SEED=507` (a model). Release 0.5.0 repeats no such write either.
- **Symptom:** the files that the restore has lost stay unpublished. Each later run exits with 0 and only warns of them.
- **Cause:** an attempt records its unlisted writes under the next generation before it commits. That replaced the number of the lost commit, by which the next attempt finds them.
- **Fix:** lost paths get their new number only after the commit.
- **Cost:** none.
- **Test:** `scripts/test-regressions W1453`.
