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

## A publish and a paused leader

The election took 0.4 s, but a publish lost 2 to 3 s, and sometimes 10 s. `failover 0 14 pause` publishes 50 small files and one
large file without a rest, on a loaded host.

| Cause | Cost | Change |
|---|---|---|
| A peer's query to the paused origin, or its pull of a pack, ended only with the HTTP/2 keep-alive. Later requests for those blobs shared that attempt | 7 s | It ends when the origin misses a consensus probe and sends no more bytes |
| The publisher stopped watching its origin once all other probes had failed, as they can during an election | 7 s | It repeats them |
| Its tolerance grew by half of the time spent | Any | It follows the probes measured, and grows with each failover |
| The wait for all origins to hold the blobs lasted twice the upload time, which included the stall | Up to 3 s | It skips origins that are known to be silent |

| | Longest publish per trial |
|---|---|
| Before, 6 trials | 2, 2, 3, 3, 3 and 10 s |
| After, 12 trials | 0.89 to 1.89 s |

The changes were measured together. A shorter keep-alive was the simple alternative, but it shares a connection with bulk data, and
a false alarm fails every stream on it.

With all bytes between origins discarded for 1 s (`failover 0 24 discard`), reads stop for 1.04 to 1.11 s. A publish takes 1.4 to
2.5 s, or about 6 s in 5 of 12 trials; we suspect a TLS handshake that lost its bytes and waited for its timeout. TCP would have
sent them again, so we left that alone. With the bytes held back instead, a publish took 1 to 2 s.

## Election timeouts across continents

openraft's leader refuses writes, and falls silent, once its quorum's last acknowledgement is half an election timeout old. It
sends one heartbeat at a time, so that age reaches two round trips. We ran the `regions` benchmark once for 30 s with equal distances
between all 8 origins and a publish every 0.7 s:

| Round trip | Fixed 500 ms: elections, median publish, barrier p99 | Six round trips |
|---|---|---|
| 100 ms | 0, 315 ms, 109 ms | 0, 316 ms, 108 ms |
| 140 ms | 2, 1,210 ms, 212 ms | 0, 435 ms, 151 ms |
| 180 ms | 22, 2,930 ms, 704 ms | 0, 557 ms, 189 ms |

With the leader 90 ms from its majority and only a minority at 180 ms, the fixed timeout was stable too.

| Option | Result |
|---|---|
| A longer default | Every single-site cluster fails over more slowly |
| Delay elections from outside with `runtime_config().elect` | Does not lengthen the leader's lease |
| Restart Raft in memory with a new timeout (chosen) | An election when the leader does it, so changes need hysteresis |

The restart keeps the node ID, which is safe because the vote and the log never leave memory. The round trip is the minimum of four
consecutive probes, so that a pause does not count. Origins measure their configured peers before the first election.

The price is a slower failover. With three origins all 180 ms apart (`failover 180 4 pause`), a publish lost 2.1 to 3.1 s to a paused
leader, which misses the 2 s that we aim for: 1.1 s of timeout, three round trips for the election, and the publisher's retry. Reads
that arrived during a write waited 1.7 s and were refused at 1.5 s, so the barrier timeout now grows with the election timeout. Four more trials then
had no refusal, and a publish lost 1.7 to 3.4 s.

## Eight origins, 180 ms apart

`splitkey-load bench-failover pause --origins 8 --round-trip 180ms` pauses the leader in a random phase of a publish that normally takes 4.2 to 6 s.
The loss is a trial's longest publish minus its median. The host's load average was 70 to 200 on 32 cores. The first two variants ran at the same time, and the third later.

| Variant | New leader's first commit, median | Loss through a follower: median, range, trials over 2 s | Through the leader (`--publish-at-leader`) |
|---|---|---|---|
| Before | 1.76 s | 1.95 s, 0.8 to 2.9 s, 3 of 8 | 2.1 s, 0.9 to 5.9 s, 4 of 8 |
| Repeat the proposal at the next leader; keep connections open | 1.68 s | 1.45 s, 0.9 to 2.3 s, 1 of 8 | 2.25 s, 1.8 to 6.2 s, 5 of 8 |
| Also exclude a silent origin from segment downloads | 1.65 s | Not measured | 1.5 s, 0.6 to 8.1 s, 4 of 21 |
| The same again, six clusters at once | 1.7 s | 1.2 s, 0.4 to 2.7 s, 3 of 15 | 2.4 s, 1.0 to 7.0 s, 9 of 15 |

- An origin used to wait half an election timeout after it had lost the leader, and then failed the request. The publisher probed for another origin and
  repeated the step. Every command may be repeated, so the origin now sends it to the next leader at once.
- Each transfer probed its peer, and cancelled the probe when it ended, which closed a pooled connection. A new leader then began with handshakes. Probes are now
  shared and run to their end, and two idle connections are kept to every member. We expected two round trips from this and got 0.1 s, which is within the noise.
- A trace of the publisher's requests pointed to a cause of the losses over 4.5 s, in 8 of 43 trials through the leader. The repeated upload waited 5 s and then failed, because the voters
  could not fetch its blobs. We inferred that it had joined their downloads from the paused origin, which last until its keep-alive fails. The first run after the change seemed to confirm
  that, but the second did not: 5 of 36 trials in all still lost over 4.5 s. That gain is not established; the next section has the cause.

**The floor.** With round trip R, the heartbeat interval was 1.2 R; one heartbeat is in flight at a time, so it cannot be under R. The lease must outlast an interval and a round trip, and is 3 R.
The random timeout must exceed the interval, and is 1.5 to 3 R; the first of four voters waits 1.8 R on average. Pre-vote, vote and the first commit take 3 R. That is 7.8 R, or
1.4 s, and 1.6 s in the worst draw without a split vote. With no margin at all it would be 6 R, or 1.1 s, and any jitter would cause an election.

## The tail

We logged every request of the publisher and every transfer of the origins to one file, and read the trials that lost over 2.2 s.

| Cause | Loss of the trial | Change |
|---|---|---|
| The repeated upload's store requests joined transfers that had queried the peers before the new origin held the small blobs. Three voters failed within 1 s, and the upload then waited 5 s for a connection to the paused one | 6 s | A request that joined a failed transfer makes an attempt of its own |
| The publisher's probes are read barriers. During a write the other origins answered only after the election, and the 0.4 s tolerance began then | 2.7 s | A second probe needs no barrier. The first remains, for an origin without a quorum |
| The wait for all copies began before the origin counted as silent, and started a new timeout | 2.4 s | It also ends on the barrier's unanswered probe |

The earlier guess was wrong about the blobs: the segments arrived, and the pack did not.

| Development build, through the leader unless stated | Trials | Median | Worst | Over 2 s |
|---|---|---|---|---|
| Before | 20 | 2.1 s | 6.2 s | 10 |
| Own attempt, and every transfer ends on the barrier's silence | 8 | 1.8 s | 2.1 s | 1 |
| The three changes (chosen) | 36 | 1.1 s | 2.7 s | 2 |
| The same, through a follower | 12 | 1.3 s | 2.5 s | 1 |

The second row and 12 trials of the first ran together, at a load average of 60 to 230. The other 8 of the first row, of which 3 lost over 2 s and 2 about 6 s, ran beside
the third, at 15 to 50. The three changes were not measured separately. We did not keep the second row's silence rule: the barrier's connection may return later than a restarted
peer, and a false alarm would then fail a transfer that a majority needs.

The three trials still over 2 s were not traced. No timeout bounds the loss: the publisher needs about 1 s to change its origin, and then repeats an upload of 1.5 to 3 s, or longer for
more content. **The target of 2 s is met in 45 of 48 trials.**

One early run with three origins ended with "a publish failed". It did not recur in 42 trials with three origins, 5 of them before these changes, and its cause is unknown.

## Origins that are short of CPU time

[H402](bugs/h402-starved-restart-refusals.md) has the causes. Its case stops each of five origins for random times, independently, beside a publisher and eight clients. It counts the
elections in 20 s, after 10 s of that load, and then restarts two followers in place. Each cell is one run, on a host with a load average of 150 to 400.

| Longest stop; longest run between stops | Before: elections, refusals | After |
|---|---|---|
| 0.3 s; 0.1 s | 0, 0 | Not run |
| 0.3 s; 0.4 s (the case) | 18, 2 | 2, 0 |
| 0.5 s; 0.5 s | 17, 0 | 0, 0 |
| 0.6 s; 1.2 s | 17, 4 | 2, 0 |

Our first guess was that heavier starvation would show more. But in the first row even the shortest of four round trips is long, so the old timeout adapted. The harm came from stops between fast moments.
The three changes were measured together; in the last row no origin ended with a raised timeout, so the leader's later silence seems to matter most.

| Option | Verdict |
|---|---|
| Double the timeout after each election whose loser is alive | A single pause or partition would slow the next failover |
| Follow the peak to the farthest voter | One slow origin would slow every failover |
| Count the peak's whole round trip (built first) | Origins 180 ms apart got 2 s from 40 ms of jitter, and the hysteresis kept it. Only the excess over the shortest counts now, and a timeout falls once it is 1.5 times too long |
| Follow the peak in steps of 15% | Each step restarts Raft, and peaks vary |
| The third-longest of 20 probes, at the majority, in two steps (chosen) | The probes exist for the detection of slow origins |
| Silence a leader with `runtime_config().heartbeat(false)` | A repeated append would still keep a follower from voting, so the transport refuses both |

We also ran the fault suite's healthy restarts with eight origins, on three cores beside 24 busy loops, both development builds at the same time. From the 90th to the 300th second,
the old one refused 706 of 40,101 requests with `no_quorum`, and the new one none of 43,633. Neither run finished: other work with a higher priority took the cores.

Twice in the new build's run, round trips reached 0.5 to 1.3 s, and it had no leader for 20 s. Votes, probes and connection attempts still had their fixed second, and each that expired
closed the peer's connections. That timeout is now at least the election timeout. The table's figures precede this change.

The effect on a distant cluster's failover is not measured. Three attempts at `bench-failover pause --origins 8`, with round trips of 180 and 300 ms and both builds at once, ran at load
averages of 90 to 1,100, and most trials of either build stalled or failed. In the quietest, at 180 ms, the last three trials had a new leader after 2.8, 1.8 and 1.7 s, against 1.7, 1.4 and 0.2 s
before; the 0.2 s cannot be a failover. That run showed that jitter doubled the timeout, which was then corrected.
