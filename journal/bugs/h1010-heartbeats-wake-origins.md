# H1010: every heartbeat wakes an origin

- **Found by:** the profile of an idle fleet on [separate machines](../where-the-time-goes.md).
- **Symptom:** an idle edge costs the origins about a millicore, of which its heartbeats are about a third.
- **Cause:** each was an HTTP/2 request, which woke a sleeping thread and ran on cold caches.
- **Fix, cost and measurements:** [batched calls](../batched-calls.md).
- **Test:** `scripts/test-regressions H1010`, and `crates/link/tests/batch.rs`.
