# B630: a drained edge stays in DNS under a former name (open)

- **Found by:** an independent test (a model).
- **Symptom:** after a machine has returned under a new name, DNS names its address for up to 24 h, even with both names drained.
- **Cause:** the former name's probes succeed through the new edge.
- **Untried remedy:** give an address to the name that has heartbeats.
- **Test:** `scripts/test-regressions B630`, an expected failure.
