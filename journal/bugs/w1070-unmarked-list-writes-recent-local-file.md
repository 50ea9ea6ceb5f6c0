# W1070: the rsync job of release 0.5.0 publishes a local file that is newer than its list (open)

- **Found by:** the fix of [W905](w905-unmarked-list-writes-unlisted-paths.md).
- **Symptom:** a file that rsync excludes is published, with a warning, if it was written during a run or after a failed one. So is any such file if the list has no usable creation time (a pipe, or a file written after rsync),
  or if a rollback has expired or the cache is empty when the job repairs a rollback or a restore.
- **Why it stays:** such a file has the times of one whose line rsync has lost, and leaving those out is W600.
- **Remedy:** the same `--exclude` for `publish`.
- **Test:** `scripts/test-regressions W1070`, an expected failure.
