# B606: another archive's history ends a printed number

- **Found by:** an independent test (a model).
- **Symptom:** `rollback N --prefix /debian` says "not retained" for the number that an unchanged publish printed, although `ls --generation N` works.
- **Cause:** the number confirms the site's last generation, which may be another archive's, and expires with it.
- **Fix:** the query for a generation's archives accepts every number that the query for its tree does.
- **Cost:** none.
- **Test:** `scripts/test-regressions B606`.
