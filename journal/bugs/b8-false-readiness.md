# B8: `/ready` was 200 on nodes that could serve no client

**Found by:** the monitoring and operations testers (models).

**Symptom:** An edge was ready while its origins had no quorum, or at its connection limit. An origin was ready with only expired
certificates.

**Cause:** An origin's worker learned of a lost quorum only from a client's failed barrier. The other conditions were not checked.

**Fix:** A worker without requests runs a barrier every 2 s. `/ready` checks an edge's connections and an origin's certificates.

**A second fix.** An origin at `admission.max_connections` or `connection_memory`, and its edges, stayed ready. Its budgets are shared out, so it is
*full* for an edge when even a prefix without connections would be refused there. It is unready while that holds for every linked edge. It tells
each edge within 0.5 s, and an edge is unready while all its origins are full. An edge also offers connections to full origins last.

**Rejected:** `Status` with `accepting` 0 would move running downloads away, and make the edge's `restart` fail. The notice is a `Pong`, which earlier
releases ignore. Only `/ready` has the new condition: `restart` and `splitkey dns` do not use it, so an overload blocks no restart and concentrates no
clients. There is no hysteresis, which would keep free connections unused; near the limit, `/ready` alternates.

**Cost:** One read barrier per idle worker every 2 s, and one lock per link every 0.5 s.

**Test:** `scripts/test-regressions B8`. The first script for a full origin used one prefix, which leaves room for others, so 200 was right.
`test_full_origin_is_ready.py` replaces it, and fails without the fix.
