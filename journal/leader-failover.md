# Leader failover and large catalogs

## Problem

Requests on the other origins must resume within 1 s of the leader's death. An election with pre-vote takes
the timeout plus about four round trips, and a short timeout causes false elections on a busy machine.

## Decisions

- The read barrier needs no leader, so only a write in progress makes requests wait for the election.
- Consensus has its own thread, and moves accepted sockets to its own reactor. Each concurrent request has its
  own connection, so a heartbeat queues behind no blob or snapshot. Voters keep one open for elections.
- Elections write nothing to disk.
- An openraft follower waits for the leader's lease and then for its random timeout, so its settings are half
  of what they seem. `consensus.election_timeout` is the sum: 500 ms means 375 to 500 ms. At 600 ms the worst
  wait with origins 100 ms apart was 957 ms; at 500 ms it is 908 ms.

## Results

`cargo bench --workspace --bench failover -- RTT_MS 6` kills or pauses the leader of three origin processes
under 300 downloads/s, and reports the longest gap between responses on any connection to the other origins.
Each row has 6 trials without and 12 with a publisher that never rests.

| Origins | No publisher | With publisher | Extra elections between trials |
|---|---|---|---|
| Loopback | 14-19 ms | 13-454 ms | 0 |
| 40 ms apart | 89-142 ms | 81-600 ms | 0 |
| 100 ms apart | 207-317 ms | 160-908 ms | 0 |
| Everything on two cores, beside four busy loops | 41-79 ms | 31-120 ms | 0 |

We also ran the last row with unoptimized binaries on a host at a load average of 100. Twelve of 13 trials
stayed under 1 s. One took 3 s, and one run had two elections before its first fault. We did not find the
cause of either, and five repetitions of the slow trial took at most 182 ms.

## Five million paths

`cargo bench --workspace --bench replication -- catalog 5000000` runs 1,000 barriers/s beside each step. The
three origins share one disk, and the snapshot has 510 to 580 MB.

| Step | Time | Barrier p99 | Longest barrier |
|---|---|---|---|
| Staging all paths, with snapshots: one append at a time | 24-28 s | 10-170 ms | 58-418 ms |
| The same, pipelined | 23-24 s | 8 ms | 16-36 ms |
| Restart of one origin until it votes | 6.0-6.4 s | 5 ms | 10 ms |
| The same with an empty disk | 8.8-9.3 s | 4-7 ms | 8-34 ms |
| Restart of all | 6.1-7.4 s | | |

We had assumed that a snapshot on another thread could not delay reads. But its `fsync` delays the log's, and
with openraft's default transport a follower gets no further entry until it has synced the last. Its reads then
wait for entries that the others have committed. With pipelining it applies them from memory, which also lets a
voter with a full disk keep serving.

A snapshot is sent by encoding the immutable state in memory, not by copying the file, so a file that rots on
the leader cannot block a learner. Start-up is the rebuilding of the tree: about half of its profile is key
comparison and lookup, since each path is inserted from the root.

Ranking restarted peers last in the barrier was meant to remove the 5 ms p99 during a restart. It changed
nothing measurable.
