# L971: the rsync job without marks deletes a file that was published after a rollback

- **Found by:** an independent test (a model) of the fix of [L900](l900-unmarked-list-deletes-unlisted-paths.md), before its release.
- **Symptom:** the job has once deleted a path. A restore or any rollback in its archive follows, and then another directory publishes that path. The job's next run deletes it.
- **Cause:** the path counted as brought back if it was absent before the rollback, or present in the backup, whatever had happened since.
- **Fix:** the rollback must have added the path, and its current entry must be one that a rollback or a restore has written.
- **Cost:** one more lookup for each rollback and one for the current entries, only if the site has a path that the job has deleted.
- **Test:** `scripts/test-regressions L971`.
