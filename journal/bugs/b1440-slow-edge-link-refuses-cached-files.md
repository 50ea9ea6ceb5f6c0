# B1440: an edge with a slow link had its cached files refused

- **Found by:** the check of [H629](h629-refill-backlog-is-never-refused.md)'s fix (a model). No release had it.
- **Symptom:** 40 downloads missed the cache of an edge with a link of 100 Mbit/s. For as long as they ran, 40 of 40 requests for cached packages of 1 and 5 MiB got 503,
  although the origin used 4% of its uplink. Release 0.5.0 served each in 0.3 s.
- **Cause:** the edge's queue of fills counted against all content that had left the origins, whatever had caused that queue. An origin does not know which of it the edge has.
- **Fix:** for such content the queue counts only while one of the edge's refills waits for the uplink cap.
- **Cost:** refills over a slow link wait instead of being refused, as in 0.5.0. Requests for new content are still refused there.
- **Test:** `scripts/test-regressions B1440`.
