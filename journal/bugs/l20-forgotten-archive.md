# L20: an archive was forgotten after 16 removals

**Found by.** The storage tester (a model).

**How it showed.** Once its last publish had expired, another archive's publishes expired all its generations.

**Cause.** An archive was known only from a retained publish or a narrowed generation.

**Fix.** Each expiry records the archives that still have generations.

**Cost.** Catalog format 4.

**Test.** `retention/test_archive_is_forgotten_after_sixteen_removals.py`.
