# L20: publishes at `/` expired an inner archive's generations

**Found by.** The storage tester (a model).

**How it showed.** 17 publishes of a front page with `--exclude /debian` expired every generation of /debian.

**Cause.** Every later generation with an overlapping prefix counted as the archive's.

**Fix.** One with an enclosing prefix counts only if it changed the archive's date.

**Cost.** None.

**Test.** `retention/test_enclosing_archive_expires_inner_history.py`.
