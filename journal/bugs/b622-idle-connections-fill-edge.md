# B622: idle connections kept an edge at its limit

- **Found by:** an independent test (a model).
- **Symptom:** after a burst had reached `relay.max_connections`, the edge reset all new clients for 70 s while it sent nothing.
- **Cause:** only origins closed idle connections early, and only for their own budgets.
- **Fix:** from 80% of its limit, the edge's sweep sends `DrainConnection` for the longest-idle connections (`engine/reclaiming.rs`). Origins of release 0.5.0 know that frame.
- **Rejected:** closing them at the edge. It cannot tell an idle connection from a waiting request, and does not know which clients an early close fails.
- **Cost:** near the limit, idle connections of light clients are drained too. Those of apt, wget and Python end after their next response or the timeout of a drain.
- **Test:** `scripts/test-regressions B622`.
