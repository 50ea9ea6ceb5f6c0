# B14: A hold did not stop `--immutable`

- **Found by:** the publishing tester (a model).
- **Symptom:** under a hold, `publish --immutable` exited 0 and made the held files cacheable for a year.
- **Cause:** `check_change` tested holds only for changes of paths.
- **Fix:** from catalog format 4, it also tests a change of the immutable prefixes.
- **Cost:** none.
- **Test:** `retention/test_hold_ignores_immutable_options.py`.
