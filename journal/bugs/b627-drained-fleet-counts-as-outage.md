# B627: a drained fleet is reported as an outage (open)

- **Found by:** an independent test (a model).
- **Symptom:** with every edge drained, `status` says "Clients cannot download" and `doctor` fails, while all requests get 200.
- **Cause:** a drained edge has the state of one that is stopping, and the checks accept only `up`.
- **Untried remedy:** count drained edges as serving, and advise `edges undrain`.
- **Test:** `scripts/test-regressions B627`, an expected failure.
