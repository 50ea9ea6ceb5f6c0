# X30: An empty record made `revoke` fail

- **Found by:** the runbooks tester (a model).
- **Symptom:** `revoke --force` exited 1, and the publisher stayed valid.
- **Cause:** X1's fix read the records in `issued_certificates/`, and failed on one that it could not parse.
- **Fix:** A damaged record counts as an enrollment in its role.
- **Cost:** None.
- **Test:** `scripts/test-regressions X30`, which fails without the fix.
