# H653: a rolling restart spreads a wrong bucket key

- **Found by:** an independent test (a model).
- **Symptom:** with a mistyped secret, `doctor`, `restart` and `/ready` all passed, so the manual's loop broke two of three origins.
- **Cause:** neither command tries the new credentials, and the bucket counts as failing only after `restart` has returned.
- **Fix:** before it hands over, the running process reads the marker with the new `[store]` table. It refuses the restart if that fails three times while its own client succeeds each time, so a restart during an outage of the bucket still works. `doctor` on an origin's file reads from the bucket too. The successor cannot make the check, because it has no catalog yet and so no marker.
- **Cost:** two GET requests for each restart, and up to 9 s before a refusal. A running process of release 0.5.0 does not check.
- **Test:** `scripts/test-regressions H653`.
