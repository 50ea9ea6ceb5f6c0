# B623: an edge's contacts can withhold takedowns and blocks (open)

- **Found by:** an independent test (a model).
- **Symptom:** in a fleet of 56, an edge whose three contacts received no log entries kept taken-down content and lacked a block after 40 s.
- **Cause:** it polls only its contacts, and keeps them while they forward its heartbeats.
- **Untried remedy:** compare the tables' versions at each visit to another origin, and replace a contact that lags.
- **Test:** `scripts/test-regressions B623`, an expected failure.
