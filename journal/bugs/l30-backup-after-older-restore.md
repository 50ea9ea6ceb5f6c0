# L30: after a restore of an older snapshot, `backup` erased the newer one

**Found by.** The tools tester (a model).

**How it showed.** The scheduled run exited with 0 once the site had reached the backup's generation.

**Cause.** That of L10.

**Fix.** The lineage of L10.

**Cost.** That of L10.

**Test.** `backup/test_backup_after_older_restore_erases_newer.py`.
