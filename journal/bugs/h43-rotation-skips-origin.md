# H43: `rotate-ca` skipped an origin's directory

- **Found by:** the runbooks tester (a model).
- **Symptom:** Each step exited 0, but an origin whose directory also had an admin.toml kept only the old CA.
- **Cause:** X24's fix takes a directory with the CA's key and an admin.toml for another site's.
- **Fix:** A directory with an origin.toml is an origin's.
- **Cost:** None.
- **Test:** `scripts/test-regressions H43`, which fails without the fix.
