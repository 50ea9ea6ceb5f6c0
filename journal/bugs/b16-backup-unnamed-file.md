# B16: `backup` did not name a lost file of an earlier generation

**Found by.** The operations tester (a model).

**How it showed.** It reported only the number of lost files.

**Cause.** `backup` and `restore` searched only the current tree.

**Fix.** They search every retained generation, and print its number.

**Cost.** None.

**Test.** `backup/test_backup_does_not_name_lost_old_file.py`.
