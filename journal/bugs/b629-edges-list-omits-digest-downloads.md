# B629: `edges list` omits digest-mode downloads

- **Found by:** an independent test (a model).
- **Symptom:** a drained edge showed 0 connections, the signal to switch it off, after 13 of 100 MB.
- **Cause:** the column counts the origins' connections, which a digest read outlives.
- **Fix:** the column has the larger of that count and the one in the edge's heartbeat, so an edge cannot lower it.
- **Cost:** none.
- **Test:** `scripts/test-regressions B629`.
