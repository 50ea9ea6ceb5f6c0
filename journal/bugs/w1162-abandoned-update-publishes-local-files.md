# W1162: the rsync job without marks publishes local files after an abandoned update

- **Found by:** an independent test (a model), before the release.
- **Symptom:** rsync is interrupted while it updates a file, and its next run skips that file, as with a new `--max-size`. The job then writes all that a full publish does, with a warning for each unlisted file. Release 0.5.0 wrote only the listed paths.
- **Cause:** rsync prints a line before the transfer. A listed file that is older than the list counts as a sign that the list was saved after rsync, which turns the filter of [W905](w905-unmarked-list-writes-unlisted-paths.md) off.
- **Fix:** the filter is deleted. See [the rule for lists without marks](../change-lists.md#lists-without-marks).
- **Test:** `scripts/test-regressions W1162`.
