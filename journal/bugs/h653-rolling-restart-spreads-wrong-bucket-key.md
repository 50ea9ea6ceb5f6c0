# H653: a rolling restart spreads a wrong bucket key (open)

- **Found by:** an independent test (a model).
- **Symptom:** with a mistyped secret, `doctor`, `restart` and `/ready` all passed, so the manual's loop broke two of three origins.
- **Cause:** neither command tries the new credentials, and the bucket counts as failing only after `restart` has returned.
- **Untried remedy:** let the successor read the marker before it takes over.
- **Test:** `scripts/test-regressions H653`, an expected failure.
