# X37: `revoke --force` revoked no edge while a region was silent

- **Found by:** the upgrades tester (a model).
- **Symptom:** Each run exited with 1 and "the revocation is stored", but the edge kept serving. Release 0.3.0 is right.
- **Cause:** X1's fix submitted the roles in turn and stopped at the first error. With a silent read group, the first role always reports one.
- **Fix:** All roles are submitted concurrently, and each error names its role.
- **Cost:** A refusal in one role, such as of an administrator's own name, no longer keeps the name valid in the others.
- **Test:** `scripts/test-regressions X37`, which fails without the fix.
