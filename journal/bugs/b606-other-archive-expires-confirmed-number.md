# B606: another archive's history ends a printed number (open)

- **Found by:** an independent test (a model).
- **Symptom:** `rollback N --prefix /debian` says "not retained" for the number that an unchanged publish printed, although `ls --generation N` works.
- **Cause:** the number confirms the site's last generation, which may be another archive's, and expires with it.
- **Untried remedy:** resolve the number to the archive's own generation, as `ls` does.
- **Test:** `scripts/test-regressions B606`, an expected failure.
