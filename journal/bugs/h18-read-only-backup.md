# H18: `restore` failed on a read-only backup

**Found by.** The mirrors tester (a model).

**How it showed.** After an interrupted `backup`, it exited with "Read-only file system".

**Cause.** Opening the store deleted its staging files.

**Fix.** They stay if the store is read-only.

**Cost.** None.

**Test.** `backup/test_restore_fails_on_read_only_backup.py`.
