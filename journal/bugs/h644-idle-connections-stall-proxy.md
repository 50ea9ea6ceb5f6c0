# H644: idle connections stall a full proxy

- **Found by:** an independent test (a model).
- **Symptom:** once many runs of uv exceeded `max_connections`, nothing moved for 30 s, and some runs failed.
- **Cause:** new connections wait for permits that idle ones hold until their timeout.
- **Fix:** one allocator (`proxy/connection_limits.rs`) replaces the semaphores. It accepts waiting connections, and closes the longest idle one for each.
  Idle means no request, an empty send queue and 1 s since the last byte. A connection without a first request gets 5 s, because clients do not repeat that one.
- **Rejected:** `Connection: close` on responses while others wait does nothing for connections that are already idle.
- **Cost:** each open connection reads its kernel counters four times a second. A request can cross the close, as at any idle timeout.
- **Test:** `scripts/test-regressions H644`.
