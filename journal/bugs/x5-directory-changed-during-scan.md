# X5: A directory that changed during the scan leaked files

- **Found by:** the publishing tester (a model).
- **Symptom:** a directory became private, or a symlink to the outside, and its files were published.
- **Cause:** the scan tested the directory when it read the parent, and opened it by path later.
- **Fix:** it opens each component of a directory's path with `O_NOFOLLOW`, and tests the last descriptor's mode before
  and after reading it.
- **Cost:** see [H64](h64-deep-tree.md).
- **Test:** `publishing/test_directory_changed_during_scan_leaks_files.py`.
