# B626: a cut-off region keeps the former blocks (open)

- **Found by:** an independent test (a model).
- **Symptom:** `block` and `unblock` exit with 0, while that region goes on serving the blocked client or resetting the unblocked one.
- **Cause:** blocks take no `Prepare`, and the command does not wait for read groups as `revoke` does.
- **Untried remedy:** wait for them, and name the silent ones.
- **Test:** `scripts/test-regressions B626`, an expected failure.
