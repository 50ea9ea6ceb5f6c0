# H644: idle connections stall a full proxy (open)

- **Found by:** an independent test (a model).
- **Symptom:** once many runs of uv exceeded `max_connections`, nothing moved for 30 s, and some runs failed.
- **Cause:** new connections wait for permits that idle ones hold until their timeout.
- **Untried remedy:** close the longest idle connection when a client waits.
- **Test:** `scripts/test-regressions H644`, an expected failure.
