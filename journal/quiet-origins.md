# Quiet origins

## Problem

Eight idle origins with four edges took 0.07 cores, and their consensus and barrier threads 0.15 under daily traffic. The aims were 0.03 and 0.07.

All figures are from a shared guest whose other work kept the load average at 40 to 180. Builds have no link-time optimization. Variants ran at the same time, each in its own network
namespace, with their origins on the same six cores. *Sleeps* are voluntary context switches, which load disturbs less than CPU time.

## What wakes an idle origin

From `strace` of one follower, and `perf` of all eight.

| Threads | Millicores of all eight; sleeps a second | For what |
|---|---|---|
| Control | 35; 412 | Ticks of 250 ms, 500 ms and 1 s, each of which woke three or four threads. The lease file's check, every 250 ms out of phase, on a blocking thread. A poll for revocations every 250 ms for each consensus connection. The byte ledger each second. History and health from four peers every 5 s. The edges' polls, a quarter of the time |
| Consensus | 25; 158 | 70 heartbeats a second, at about 150 µs for the follower and 80 for the leader. The leader's tick of 100 ms, and the election timers |
| Relay | 5; 39 | The engine's tick, the barrier's sampling each second, and an idle barrier every 2 s |
| Responders | 4; 64 | Those probes |
| Disk delay; disk space | 0.6 to 2.3; 8, and 0.2; 3 | One read a second; `statfs` every 5 s |

Logging and the allocator have no timers. tokio wakes twice for most timers above 64 ms, because its wheel first moves them to a finer level.

## Changes

**One task for the periodic checks.** tokio wakes a second thread whenever two tasks are ready, so aligning the ticks had made each of them wake every thread. `spawn_periodic` runs the
loops that never block as one task. No period changed. The lease file is left alone while there is no lease, the revocation of a consensus connection is an event, only the leader checks for expiry, and history and health are requested together.

**Fewer heartbeats for learners.** openraft has one interval. The leader now repeats a learner's last reply itself for 450 ms, if every entry is applied here and stored there, and the connection that carried the reply is open.
So a learner that is killed or restarted in place shows at the next interval, as before. One that is paused or cut off shows up to 0.45 s later, and reports the loss of its leader that much later; its eviction from a read group is corrected by that time.
Release 0.5.0 would take the pause for the loss of its leader, so this starts with catalog format 8.

Three consecutive periods of 20 s. The later build also keeps connections with only long polls silent, which has an unmeasured share of the control threads' gain.

| | Millicores before | After | Sleeps before | After |
|---|---|---|---|---|
| Control | 36.0, 35.1, 33.3 | 25.9, 28.2, 25.4 | 372, 377, 384 | 206, 212, 217 |
| Consensus | 29.1, 28.3, 25.8 | 25.2, 23.0, 20.9 | 196, 183, 178 | 176, 153, 155 |
| Of that, one learner | 2.6, 2.4, 2.1 | 1.1, 0.9, 0.8 | 17, 15, 15 | 10, 7, 7 |
| All threads | 76.6, 73.9, 68.4 | 62.8, 60.6, 55.0 | 714, 706, 703 | 543, 506, 509 |

**A majority within the group.** Of two regions with five voters, one has a majority. Its origins asked all three other members, and now ask two voters, unless they know of a write in progress. If a peer has a
later entry, the round asks everyone as soon as those replies are in, which costs a second round trip within the region. The proofs did not change.

`packages` at 875 requests a second from 24 edges 20 ms away, with four voters in the first region. The machine was overloaded, so edges spread their requests over several origins, and latencies (a median session of 0.1 to 3 s in every variant) mean nothing. No response was wrong.

| Three runs of 20 s | Responders' sleeps a second | Their millicores | Rounds |
|---|---|---|---|
| Before | 805, 682, 541 | 35, 34, 29 | 6,113; 5,901; 6,157 |
| **Majority within the group** | 571, 546, 471 | 28, 32, 29 | 5,639; 5,884; 6,646 |
| Rounds paced by distance | 688, 687, 459 | 34, 39, 30 | 5,141; 5,522; 5,763 |
| The same, and links are read only at rounds | 672, 659, 517 | 32, 36, 31 | 5,632; 5,485; 6,270 |

### Failover

No timer of a voter changed. `bench-failover kill pause blackout --origins 8 --trials 3` ran twice for both builds at once, at load averages of 150 to 420, where it measures the machine: both builds had elections without a fault. A third pair was stopped.

| Seconds, two runs | Before | After |
|---|---|---|
| First commit after a kill | 0.58, 0.49 | 1.73, 0.25 |
| After a pause | 0.05, 0.59 | 0.11, 0.67 |
| Longest read gap after a kill; a pause; a blackout | 3.95, 0.28; 10.0, 0.87; 2.1, 2.9 | 1.07, 0.61; 7.8, 1.25; 4.6, 1.6 |

Without clients or publishes, with eight origins on the six cores and both builds at once:

| Seconds | Before | After |
|---|---|---|
| From a pause of the leader to the next leader | 0.45, 0.45, 0.39, 0.40, 0.44 | 0.38, 0.42, 0.44, 0.40, 0.44 |
| From the start of a killed learner until it has a leader: median and range of 20 | 0.26 (0.13 to 0.52) | 0.28 (0.18 to 0.42) |

In an earlier series of five, the new build's last learner had no leader after 10 s, and its log was not kept. Our script had not waited for the killed process to end. Without any wait,
both builds exited at times with "a node is already running", which is the likely cause.

## Not kept

**Rounds paced by the edges' distance** (`pacing-by-distance.patch`) started at most one round in a fifth of the nearest edge's round trip. We expected 250 rounds a second instead of 875. But daily traffic has only 220 to 280, because
clients pipeline their requests. With four edges, rounds fell by 22%, the responders from 37 to 33 millicores and the relay thread not at all, and the median first byte came 2 ms later; that is one run. A pause between the
reads of the links spaces the rounds too, and the two waits would add up.

## Not built

| Option | Why |
|---|---|
| Slower heartbeats for voters | The leader refuses writes once its quorum's acknowledgement is 250 ms old, and at 90 ms that age already reaches 190 |
| Heartbeats from the leader's tick, and idle barriers from the sampling | About 1 millicore each, by the profile. A sample in phase with the ticks would bias the detection of slow peers |
| Two acknowledgements in a group of four, so that a round asks two peers | Publishing would survive two failures in a region instead of three |
| Probes that carry the reply in the other direction | With concentration, only one origin of a region starts rounds |
| Fewer peers for each exchange of histories | A failure could lose more than 10 s of them |

## What remains

The aim of 0.03 cores for idle origins is missed: they take 0.055 to 0.063, of which about 0.009 was the edges' polls.

- The heartbeats of four voters and the leader's tick take 20 millicores. They buy the failover within 0.5 s.
- A round costs each responder 40 to 50 µs, which is [the floor](fixed-costs.md#the-floor). Two regions then take about 0.06 cores, and 0.08 with consensus.
- Every control tick still wakes its thread twice, and the ledger wakes a blocking thread each second. With a bucket, its own ticks of 250 ms and 1 s are separate tasks.
