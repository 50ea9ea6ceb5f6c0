# L900: the rsync job of release 0.5.0 deletes paths that no list names

- **Found by:** an independent test (a model) of the fix of [W600](w600-interrupted-rsync-hides-changes.md), before its release.
- **Symptom:** at its first run after the upgrade, the job deletes the files that another directory has published in its archive, and the packages that were pruned from its disk. It exits with 0.
- **Cause:** a list that cannot be trusted became a full publish with `--delete`, and a list without marks is never trusted.
- **Fix:** only the marks declare that the directory has the whole archive. Without them, the comparison deletes the listed paths, and those that the job's log of lists shows it has deleted
  and that a rollback or a restore has brought back. The guard counts the other paths as remaining, unless the directory lacks a listed path and so may be the wrong one.
- **Rejected:** deleting every path that this directory has once published, which loses the pruned packages. Deleting every path of an earlier `*deleting` line, which loses one that another directory has published since.
- **Cost:** [W906](w906-unmarked-list-loses-deletion.md). A run that finds unlisted paths reads the log.
- **Test:** `scripts/test-regressions L900`.
