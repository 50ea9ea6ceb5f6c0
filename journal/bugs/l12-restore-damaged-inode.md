# L12: one damaged inode stopped `restore`

**Found by.** The followups tester (a model).

**How it showed.** `restore --accept-data-loss` exited with only "Bad message (os error 74)".

**Cause.** An I/O error of the backup was not told from one of the target, and both were fatal.

**Fix.** A blob that cannot be read from the backup counts as damaged, and is printed with its error.

**Cost.** None.

**Test.** `backup/test_restore_stops_at_damaged_inode.py`.
