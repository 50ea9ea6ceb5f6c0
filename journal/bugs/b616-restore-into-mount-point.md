# B616: `restore` refused an empty `catalog` that is a mount point

- **Found by:** an independent test (a model).
- **Symptom:** it said to move the directory away.
- **Cause:** it built the catalog beside that directory and renamed it, so that an interruption left none.
- **Fix:** it builds in `catalog/restore.tmp` and moves the entries up, the log last. A directory with that subdirectory and no log is an interrupted restore, which the next one replaces.
- **Cost:** one sync of the directory for each of its few entries.
- **Test:** `B616`, `H18`, and `only_an_incomplete_restore_is_deleted`.
