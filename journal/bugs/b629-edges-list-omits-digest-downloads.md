# B629: `edges list` omits digest-mode downloads (open)

- **Found by:** an independent test (a model).
- **Symptom:** a drained edge showed 0 connections, the signal to switch it off, after 13 of 100 MB.
- **Cause:** the column counts the origins' connections, which a digest read outlives.
- **Untried remedy:** print the count from the edge's heartbeat.
- **Test:** `scripts/test-regressions B629`, an expected failure.
