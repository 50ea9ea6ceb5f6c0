# W1124: with `rsync -ii`, the job without marks published local files

- **Found by:** an independent test (a model), before the release.
- **Symptom:** [W905](w905-unmarked-list-writes-unlisted-paths.md) remained for a list that also names unchanged paths.
- **Cause:** a listed path that is older than the list's file counts as a sign that the list was saved after rsync, which turns the filter off.
- **Fix:** lines without a changed attribute are no such sign.
- **Cost:** a second copy of those paths in memory.
- **Replaced by:** [the rule for lists without marks](../change-lists.md#lists-without-marks), which reads no times.
- **Test:** `scripts/test-regressions W1124`.
