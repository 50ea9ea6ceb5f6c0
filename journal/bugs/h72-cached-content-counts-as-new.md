# H72: Cached content got 503 while new files queued

- **Found by:** the budgets tester (a model).
- **Symptom:** During a flood of new files, 6 to 12 of 12 repeated requests were refused, if only a part of the file had ever been requested, or
  after a restore.
- **Cause:** H63's fix sampled the whole blob, whatever the range. Only a fill recorded a segment as sent, so a record that a restore had lost never returned.
- **Fix:** The samples lie within the response's ranges. Once an edge has delivered a response that seemed new, its whole segments count as sent.
- **What remains:** After a restore, each origin takes a file for new until it has served it once in `split` mode, last in its pipeline. A short range that
  was filled as an excerpt counts as new each time, at the cost of its length.
- **Cost:** An edge can mark content as sent with false credits. Fills of that content are then limited as refills, by their delay alone.
- **Test:** `scripts/test-regressions H72`, which fails without the fix.

## Still open

`test_restored_origin_refuses_cached_files.py` shows the refusals after a restore as an expected failure.
