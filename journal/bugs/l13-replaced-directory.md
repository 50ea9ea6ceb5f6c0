# L13: A replaced directory took its excluded paths with it

- **Found by:** the publishing tester (a model).
- **Symptom:** a directory became a symlink, and another publisher's excluded archive inside it was withdrawn.
- **Cause:** the descendants of a replaced directory were not tested against `--exclude`.
- **Fix:** the publish fails and names the path, as rsync does.
- **Cost:** none.
- **Test:** `publishing/test_replaced_directory_deletes_excluded_paths.py`.
