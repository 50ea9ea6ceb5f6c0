# L19: `rollback` reverted several archives

- **Found by:** the publishing tester (a model).
- **Symptom:** without `--prefix`, it restored files that had been removed from two other archives.
- **Cause:** the check compared the prefixes of generations, and knew only the archives published since the target.
- **Fix:** it compares the plan's paths with the archives of all retained generations.
- **Cost:** none.
- **Test:** `retention/test_rollback_reverts_several_archives.py`.
