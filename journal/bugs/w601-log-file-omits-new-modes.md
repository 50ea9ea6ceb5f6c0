# W601: rsync's `--log-file` leaves a file public that has become private

- **Found by:** an independent test (a model).
- **Symptom:** The publish exits with 0 and keeps serving the file.
- **Cause:** Without `-i` the log has no line for a new mode, and it does not show whether `-i` was given.
- **Fix:** A line with the log's prefix makes the publish compare the whole directory.
- **Cost:** A log file never saves the scan.
- **Test:** `scripts/test-regressions W601`.
