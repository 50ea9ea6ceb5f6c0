# H402: origins that were short of CPU time kept changing their leader

- **Found by:** the fault suite, in four runs of 5 to 8 origins beside builds and tests, at load averages of 200 to 650 on 32 cores.
- **Symptom:** 32 to 146 requests got `no_quorum` after 1.5 s while healthy origins restarted in place. In one run, the restart itself was refused. The leader changed about once a second.
- **Causes:** neither the restart nor the handover of a slow leader; five origins that stop for up to 0.3 s at a time show it without them.
  1. openraft silenced a leader for 1 s once its last acknowledged heartbeat was 250 ms old, without sending another. So a stop of 150 ms, or a new leader's late first reply, forced an election.
  2. The election timeout followed the shortest of four round trips, which load hardly raises. If it did rise, one short sample a minute later set it back in the middle of the load.
  3. The heartbeat interval grew with the leader's timeout, while a restarted follower still had the shortest.
  4. Under still more load, requests between origins exceeded their fixed timeout of 1 s, which closed their connections and added handshakes.
- **Fix:** a leader falls silent only after an election timeout and two of its own ticks without a quorum. The timeout doubles or quadruples while a majority often answers late, and falls once it has been too long
  for a whole minute. The heartbeat interval is constant, and the request timeout is at least the election timeout. See [leader failover](../leader-failover.md#origins-that-are-short-of-cpu-time).
- **Cost:** for a minute after such a load, a failover takes up to 2 s instead of 0.5 s, and an origin that is cut off holds requests for up to 6 s before it refuses them.
- **Test:** `H402`.

## Still open

Before the fourth cause was fixed, origins that were starved further had no leader for 20 s ([leader failover](../leader-failover.md)). An attempt to show that again failed. It ran the case with longer stops
and without the restarts, on a release build at a load average of over 100, once for each row:

| Origins; longest stop; longest run | Elections | Longest time without a leader | 503s | Failed publishes | Election timeouts at the end |
|---|---|---|---|---|---|
| 5; 1 s; 0.4 s | 1 in 40 s | Not taken | 0 | Not taken | 2.7 to 5.4 s |
| 5; 1.5 s; 0.3 s | 2 in 40 s | Not taken | 0 | 0 of 21 | 7.3 to 8.4 s |
| 8; 1.5 s; 0.3 s | 2 in 90 s | 6.5 s | 0 | 0 of 37 | 6.7 to 8.6 s |
| 8; 2 s; 1 s | 4 in 90 s | 5.4 s | 0 | 0 of 60 | 2 to 12 s |

With stops of over a second, 5 to 13% of the requests had their connection closed without a complete response. The cause was not traced.

The slow failover after the load remains, and the last column shows that it can exceed 2 s: a sustained round trip raises the timeout without a limit. A shorter minute would only shorten that period,
and costs an election at each change. It was not tried.
