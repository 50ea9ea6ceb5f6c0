# H88: An edge's restart reset a digest response that had just started

- **Found by:** the schedules tester (a model), as one violation in 946,406 responses of the fault suite's seed 2.
- **Symptom:** A response through `proxy` got its head and then a reset, within 1 ms of the edge's handover and just before its path was removed.
- **Cause:** The request for the content crossed the close of its idle connection. The client then asked an origin for a new token, although it had a
  valid one, and that version was gone.
- **Fix:** After a network error other than a timeout, the client repeats that request once on a new connection.
- **Cost:** One more connection attempt before it leaves a dead edge.
- **Test:** `scripts/test-regressions H88`, which fails without the fix.
