# L31: A publish that excluded a lost mount point forgot it

- **Found by:** the runbooks tester (a model).
- **Symptom:** The next `publish --delete` without the exclusion withdrew the mount's files.
- **Cause:** L25's record assumed that a deleting publish leaves no file of a lost mount.
- **Fix:** A mount point stays in the record while the plan keeps an excluded path that overlaps it, unless `--max-delete` is given.
- **Cost:** A job that always excludes a part of a former mount needs `--max-delete` once.
- **Test:** `scripts/test-regressions L31`, which fails without the fix.
