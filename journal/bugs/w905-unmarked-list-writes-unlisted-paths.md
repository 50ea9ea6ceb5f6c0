# W905: the rsync job of release 0.5.0 wrote files that no list names

- **Found by:** an independent test (a model) of the fix of [W600](w600-interrupted-rsync-hides-changes.md), before its release.
- **Symptom:** the job published a local file that rsync excludes, brought back a path after `remove`, and overwrote another directory's version of a path. In release 0.5.0, only a full publish and the fallback for hard links did.
- **Cause:** a list without marks compares the whole directory.
- **Wrong guess:** that a local file and one whose line an interrupted rsync has not printed leave the same directory, list and site. The list's file has a creation time, and the job creates it before rsync runs.
- **Fix:** an unlisted difference is written only if its status change time is not before that, or if a rollback or a restore has undone the job's own write of it. All below a directory is written if that has changed
  and was private at the last run, which the cache records. The other differences get a warning.
- **Rejected:** the time of the previous publish, which a local file follows too. Equal modification and status change times as the sign of a local file, which `mv` and `cp -p` defeat. Writing no new path, which brings back W600 for symlinks and modes.
- **Cost:** one `lstat` for each listed or differing path, and one more request. The job logs its writes as well as its removals. [W1070](w1070-unmarked-list-writes-recent-local-file.md) remains.
- **Replaced by:** [the rule for lists without marks](../change-lists.md#lists-without-marks), which reads no times.
- **Test:** `scripts/test-regressions W905`. The seeded test of that job expected it to undo a `remove`; its operator now also deletes the directory, so that rsync copies it again.
