# W1160: the rsync job without marks published local files when a directory became a symlink

- **Found by:** an independent test (a model), before the release.
- **Symptom:** the upstream replaced `stable/` by a symlink to an older directory with the same names. That run published a file that rsync excludes, and one that `remove` had withdrawn. Release 0.5.0 did neither.
- **Cause:** a listed path that is older than the list's file turns the filter of [W905](w905-unmarked-list-writes-unlisted-paths.md) off. The times of the deleted paths were read through the new symlink.
- **Fix:** a path behind a symlink is no sign that the list was saved after rsync.
- **Cost:** one `lstat` for each ancestor of a listed path that is older than the list.
- **Replaced by:** [the rule for lists without marks](../change-lists.md#lists-without-marks), which reads no times.
- **Test:** `scripts/test-regressions W1160`.
