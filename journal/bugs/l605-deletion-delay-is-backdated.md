# L605: `store.deletion_delay` ended early

- **Found by:** an independent test (a model); the clock step by reading the code.
- **Symptom:** after a restore, `store move local` and `store resume-collection`, the first round deleted every object, and a catalog-only backup of 2 s restored to 503. A step of the wall clocks did the same.
- **Cause:** a retirement got the wall time of the last round before it, and no round runs during a suspension.
- **Fix:** `epoch_time` counts measured time in bounded steps, and an object waits for one such step more ([the loops](../maintenance-loops.md)).
- **Cost:** objects stay 20 minutes longer, or twice a shorter delay. A leader of 0.5.0 still writes its wall clock.
- **Test:** `scripts/test-regressions L605`.
