# L800: `publish` of 0.4.0 confirms a file with one copy (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** with a file gone from two disks of three, that release's command exits with 0 and uploads nothing. It also keeps its weaker rule for `--if-generation`.
- **Cause:** it names no directories, so only the blobs that the asked origin lacks are [counted](../copy-counting.md).
- **Untried remedy:** refuse commands of 0.4.0, which would also end B613.
- **Test:** `scripts/test-regressions L800`, an expected failure.
