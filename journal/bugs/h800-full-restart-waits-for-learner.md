# H800: after a full restart, the site waits for every origin (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** with all five voters running and one learner stopped, every request gets 503 until the operator runs `recover --without`. A disk that refuses writes has the same effect.
- **Cause:** a restarted origin has no vote until a [recovery](../rejoin-and-recovery.md) has compared all disks, any of which might have been rolled back.
- **Untried remedy:** resume once every voter has answered and all agree on the membership.
- **Test:** `scripts/test-regressions H800`, an expected failure.
