# W1070: the rsync job of release 0.5.0 publishes a local file that is newer than its list

- **Found by:** the fix of [W905](w905-unmarked-list-writes-unlisted-paths.md).
- **Symptom:** a file that rsync excludes is published, with a warning, if it was written during a run or after a failed one. So is any such file if the list has no usable creation time (a pipe, or a file written after rsync),
  or if a rollback has expired or the cache is empty when the job repairs a rollback or a restore.
- **Cause:** the filter took a status change time after the list's creation for a sign of rsync.
- **Fix:** the filter is deleted. See [the rule for lists without marks](../change-lists.md#lists-without-marks).
- **Test:** `scripts/test-regressions W1070`.
