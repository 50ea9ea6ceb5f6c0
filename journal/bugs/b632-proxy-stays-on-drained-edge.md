# B632: a busy proxy never leaves a drained edge (open)

- **Found by:** an independent test (a model).
- **Symptom:** 40 s after the drain and the change of the DNS answer, every request still went to that edge.
- **Cause:** the client resolves a name only if it has no idle session, and sessions have no maximum age.
- **Untried remedy:** resolve periodically, and retire sessions to addresses that are gone.
- **Test:** `scripts/test-regressions B632`, an expected failure.
