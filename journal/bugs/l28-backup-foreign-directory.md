# L28: `backup` adopted a directory with other files

**Found by.** The tools tester (a model).

**How it showed.** It exited with 0 and deleted another program's `blobs/staging/upload`.

**Cause.** The format marker was created whatever the directory held.

**Fix.** Without a marker, the directory must be empty, apart from the entries that file systems create.

**Cost.** None.

**Test.** `backup/test_backup_adopts_foreign_directory.py`.
