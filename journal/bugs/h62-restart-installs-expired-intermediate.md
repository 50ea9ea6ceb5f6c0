# H62: `restart` installed an expired intermediate that `reload` had refused

- **Found by:** the repairs tester (a model).
- **Symptom:** Every client failed, while `/ready` was 200.
- **Cause:** B28's fix compares with the certificates in use, which only `reload` did.
- **Fix:** The running process makes that comparison before it starts a successor.
- **Cost:** None.
- **Test:** `scripts/test-regressions H62`, which fails without the fix.
