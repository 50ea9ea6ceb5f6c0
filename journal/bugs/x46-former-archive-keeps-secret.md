# X46: since L57's fix, a former archive kept an excluded secret public

- **Found by:** the notices tester (a model). No release has the bug.
- **Symptom:** an enclosing job's `--exclude .env` did not withdraw that file.
- **Cause:** `publish` spares other archives' secrets, and the catalog's list keeps an archive that only enclosing jobs change.
- **Fix:** only `rollback` uses that list.
- **Cost:** none.
- **Test:** `X46`, which fails without the fix.
