# W1161: the rsync job without marks publishes a removed file that gains a hard link

- **Found by:** an independent test (a model), before the release.
- **Symptom:** `remove` has withdrawn a file that stays in the directory. `rsync -H` adds a link to it, and the job publishes both paths, with a warning. Release 0.5.0 published only the new one.
- **Cause:** the filter of [W905](w905-unmarked-list-writes-unlisted-paths.md) writes every difference with a new status change time, and a new link count changes that time. So would deleting or replacing another link.
- **Fix:** the filter is deleted, and a new link is no update of its file. See [the rule for lists without marks](../change-lists.md#lists-without-marks).
- **Test:** `scripts/test-regressions W1161`.
