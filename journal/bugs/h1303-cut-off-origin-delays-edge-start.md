# H1303: an origin without a quorum delays an edge's start

- **Found by:** an independent test (a model).
- **Symptom:** with one of three origins cut off from the others, an edge's `restart` took up to 10 s instead of 0.4 s; with three of eight, up to 26 s. With five of eight, 2 of 65 restarts failed after 30 s. Release 0.5.0 took up to 12 s with two of five.
- **Cause:** one heartbeat task at a time holds `membership_source`, and the first snapshot needs a read barrier. The cut-off origin fails that after 1.5 s, or 3 s for a batched call, but answers the next plain heartbeat, so its task takes the lock again. The other tasks try the lock only once a second.
- **Fix:** until the first snapshot, the other contacts' tasks queue for the lock, which is fair, and the next one asks at once. Asking all contacts together was rejected: each edge of a starting fleet would get three snapshots.
- **Cost:** none beside healthy origins. Each origin without a quorum that is asked first still takes its barrier's 1.5 s, once.
- **Test:** `scripts/test-regressions H1303`.
