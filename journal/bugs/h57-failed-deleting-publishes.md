# H57: failed deleting publishes used up the log's reserved space

- **Found by:** the formats tester (a model).
- **Symptom:** on full disks, a large `remove` was refused after 24 failed runs of `publish --delete`.
- **Cause:** the fix of H44 refused only the batches with files, which follow those with removals.
- **Fix:** a publish of several batches with files checks the logs' space before it begins. A publisher of release 0.3.0 does not.
- **Cost:** one more request.
- **Test:** `H57`.
