# W974: the empty list of a quiet rsync is trusted

- **Found by:** an independent test (a model) of the fix of [W600](w600-interrupted-rsync-hides-changes.md).
- **Symptom:** the job has the marks, and rsync has `--quiet` or lacks `-i`. The first run publishes everything, and each later one publishes nothing and exits with 0.
- **Cause:** that list equals the list of a run without changes.
- **Fix:** a list that names no path compares the whole directory.
- **Rejected:** trusting it once the job has listed a path, which misses a `--quiet` that is added later.
- **Cost:** a run without changes takes as long as a [publish without a list](../change-lists.md). rsync has just read the same tree.
- **Test:** `scripts/test-regressions W974`.
