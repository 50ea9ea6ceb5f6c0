# H20, X6: a replaced process learned nothing more

**Found by** the operations, fleet and follow-up testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| A CA rotation stalled its downloads | Only the successor gets reloads | It rereads its credential files every second |
| A replaced edge did not use a new origin | Only heartbeats named origins | It goes on polling the members, now with their addresses, and the revocations |
| After twelve restarts, an edge could not fill | Replaced processes held its 64 connections | A new connection replaces the longest idle one |
| A replaced origin served a revoked edge (X6) | Its catalog had stopped | It rereads the successor's `revoked` file every 250 ms |

**A cut-off origin stays open (X6).** It starts no response, but finishes those in progress and serves fills. It cannot tell a
revocation behind a partition from the loss of the other origins. The only fix is to stop sending without a quorum, which would stall
every download in each such outage, although the content is public.

**Cost.** A replaced process uses new credential files as soon as they are valid, before the reload.

**Test.** `H20` and `X6`; `new_connection_of_an_edge_at_its_limit_replaces_the_longest_idle_one`.
