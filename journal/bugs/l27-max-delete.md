# L27: `--max-delete` missed symlinks and expiring files

- **Found by:** the tools tester (a model).
- **Symptom:** `--delete --max-delete 0` removed 50 of either.
- **Cause:** only regular files without an expiry time were counted.
- **Fix:** `--max-delete` counts both, and the default tests are also made with symlinks.
- **Cost:** a job that deletes symlinks may need a larger `--max-delete`.
- **Test:** `plans::deletion_limits_count_symlinks`, `plans::max_delete_counts_expiring_files_that_are_removed_at_once`.
