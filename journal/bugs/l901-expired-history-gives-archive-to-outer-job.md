# L901: an outer job deletes an inner archive whose last publish has left the history

- **Found by:** an independent test (a model) of the fix of [L618](l618-outer-job-deletes-inner-archive.md).
- **Symptom:** the outer directory has one file of the inner archive. After 16 removals there and the end of `minimum_retention`, `publish --delete` deletes the rest without a warning.
- **Cause:** the description of a publish names its directory, and an archive without a retained one counted as the outer job's.
- **Fix:** it then counts as another job's if its last publish was at its own prefix, which the catalog keeps for good.
- **Cost:** an archive that was imported from a subdirectory, and has had only removals since, needs `archives remove`.
- **Test:** `scripts/test-regressions L901`.
