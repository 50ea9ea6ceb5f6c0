# H607: expiries defeat `rollback` and a full `publish --delete-after`

- **Found by:** an independent test (a model).
- **Symptom:** in an archive where a path expires every second, any such command that takes over a second exits with 3 after 24 s, and holds up the archive's publishes until then.
- **Cause:** the leader's removal is exempt from claims like every command that is no publish. Its pacing counts only the removals that thinning has kept, so it never starts.
- **Fix:** the leader neither stages nor commits a removal whose paths are claimed. See [claims](../claims.md#busy-archives).
- **Cost:** such paths stay until the claim ends, and for 10 minutes at most.
- **Test:** `scripts/test-regressions H607`.
