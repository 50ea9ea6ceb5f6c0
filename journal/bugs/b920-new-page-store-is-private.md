# B920: a shared backup's new page store was readable only by root

- **Found by:** an independent test (a model).
- **Symptom:** under umask 077, after `backup --verify` had replaced a damaged catalog, the group that had been given the backup could not restore it.
- **Cause:** the fix of B639 covered the store's directory, but SQLite creates the files in it with the process's group and umask.
- **Fix:** each run gives those files the access that `catalog` has, before it replaces `catalog`.
- **Cost:** about ten system calls for each run.
- **Test:** `B920`.
