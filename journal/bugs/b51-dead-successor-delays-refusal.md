# B51: With a dead successor, a sole origin's 503 took 15 s

- **Found by:** the drains tester (a model), as a lead.
- **Symptom:** A request that the replaced process got after its successor's crash waited 15 s for its 503, instead of at most `barrier_timeout`.
- **Cause:** The process retried every failure, in order to wait for a successor that is starting (H79).
- **Fix:** The port stays open during a start, so it gives up after ten failed connections. The 503 takes 1.0 s.
- **What remains:** A paused successor looks like one that is starting, so that 503 still takes 15 s.
- **Cost:** The request no longer waits for a service manager to start the origin again.
- **Test:** `scripts/test-regressions B51`, which fails without the fix.
