# W1162: the rsync job without marks publishes local files after an abandoned update (open)

- **Found by:** an independent test (a model), before the release.
- **Symptom:** rsync is interrupted while it updates a file, and its next run skips that file, as with a new `--max-size`. The job then writes all that a full publish does, with a warning for each unlisted file. Release 0.5.0 wrote only the listed paths.
- **Cause:** rsync prints a line before the transfer. A listed file that is older than the list counts as a sign that the list was saved after rsync, which turns the filter of [W905](w905-unmarked-list-writes-unlisted-paths.md) off.
- **Why it stays:** a job that appends each run's output afterwards also leaves a list with both older and newer files, and the filter would omit what its first run has not printed.
- **Remedy:** the same `--exclude` for `publish`.
- **Test:** `scripts/test-regressions W1162`, an expected failure.
