# B615: `restore` could not read a SquashFS image

- **Found by:** an independent test (a model).
- **Symptom:** it exited with "Invalid argument".
- **Cause:** opening a blob store syncs its directories, and such a file system has no `fsync`.
- **Fix:** that error is ignored if the file system is read-only.
- **Cost:** none.
- **Test:** `B615`.
