# B8: `/ready` was 200 on nodes that could serve no client

**Found by:** the monitoring and operations testers (models).

**Symptom:** An edge was ready while its origins had no quorum, or at its connection limit. An origin was ready with only expired
certificates.

**Cause:** An origin's worker learned of a lost quorum only from a client's failed barrier. The other conditions were not checked.

**Fix:** A worker without requests runs a barrier every 2 s. `/ready` checks an edge's connections and an origin's certificates.

**Rejected or left:** Still open, and not attempted: an origin at `admission.max_connections`, and its edges, stay ready; `status`
reports that outage. Its budgets are shared out per edge and client, so it has no single state of being full.

**Cost:** One read barrier per idle worker every 2 s.

**Test:** tests/regressions/cases/b8.txt.
