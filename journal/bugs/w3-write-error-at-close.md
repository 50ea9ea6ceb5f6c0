# W3: `get` and `export` missed a write error at close

- **Found by:** the clients, libraries and followups testers (models).
- **Symptom:** on a full network file system both exited 0 with a truncated file, and `get` replaced the good one.
- **Cause:** dropping a `File` discards the result of `close`, and nothing was synced. `fs::copy` does the same.
- **Fix:** `pending_file.rs` syncs the written descriptor, checks `close`, and only then renames. Both commands then sync the
  directories. Two errors of that last step are accepted: `EINVAL`, where there is no `fsync`, and a directory that the user may
  write but not open.
- **Cost:** one `fsync` for each file and directory, which slows an export of many small files.
- **Test:** `digest_mode/test_get_ignores_write_error_at_close.py`, `backup/test_export_ignores_write_error_at_close.py`.
