# W1121: the rsync job's first run after the upgrade published a removed directory again

- **Found by:** an independent test (a model), before the release.
- **Symptom:** `remove` had withdrawn a directory, and rsync added one file to it. The job without marks published all its files. That also followed each change of the options, and each run without a cache directory.
- **Cause:** without a record of the private directories, every directory with a new status change time counted as newly public. A new entry changes that time too.
- **Fix:** without a record, the time counts only if the list names neither the directory nor a path below it.
- **Cost:** without a record, a mode change that an interrupted rsync has not printed is missed if the list has other changes in that directory. The job then warns of the unpublished files; release 0.5.0 missed them silently.
- **Replaced by:** [the rule for lists without marks](../change-lists.md#lists-without-marks), which reads no times.
- **Test:** `scripts/test-regressions W1121`.
