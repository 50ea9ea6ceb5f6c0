# B57: lists were lost on a full disk, with exit code 0

- **Found by:** the runbooks tester (a model).
- **Symptom:** `takedown --list`, `hold --list` and `settings` left an empty or truncated file.
- **Cause:** they printed data as an outcome, which ignores errors (X20), or did not flush.
- **Fix:** they fail on a write error.
- **Cost:** none.
- **Test:** `B57`, which fails without the fix.
