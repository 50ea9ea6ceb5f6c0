# Read barrier

## Problem

Every response starts with a linearizable barrier. Twice nginx's rate on 4 KiB files leaves about 14 µs of
origin CPU per request, on all origins together, and origins may be 40 ms apart.

## Options

All three share the transport and the batching. The two losers are in
`experiments/read-barrier/alternatives.patch` (for commit e12f600), selected with `BARRIER=read-index` or `BARRIER=lease`.

- **ReadIndex**, openraft's: ask the leader, which asks a quorum.
- **Quorum read**: ask the nearest majority directly (docs/replication.md has the rule).
- **Lease**: a finished quorum read is good for 200 ms, and each write waits 220 ms before it is confirmed.
  openraft's own lease would help only requests on the leader.

`cargo bench --workspace --bench replication -- barrier ORIGINS RTT_MS 2000 1000 50000` makes Poisson calls
on one follower. CPU is that of all origins' consensus threads, heartbeats included. Cells are medians (range)
of three alternating runs on a quiet 32-core EPYC guest; latencies are at 50,000 calls/s.

| Origins, round trip | Design | µs per call at 1,000/s | at 50,000/s | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 3, 1 ms | Quorum read | 96 (90-97) | 2.2 (2.1-2.2) | 2.6 | 3.8 |
| | ReadIndex | 268 (267-272) | 6.1 (6.1-6.3) | 4.6 | 6.6 |
| | Lease | 12 (11-13) | 0.23 (0.21-0.27) | 0.02 | 0.08 |
| 3, 40 ms | Quorum read | 95 (89-101) | 2.2 (2.0-2.2) | 42 | 43 |
| | ReadIndex | 122 (120-123) | 2.1 (2.1-2.4) | 104 | 124 |
| | Lease | 15 (13-16) | 0.27 (0.26-0.30) | 0.01 | 0.06 |
| 5, 1 ms | Quorum read | 138 (133-146) | 3.2 (3.1-3.2) | 2.7 | 4.2 |
| | ReadIndex | 376 (376-381) | 8.6 (8.6-8.9) | 4.7 | 6.7 |
| | Lease | 19 (19-21) | 0.38 (0.35-0.40) | 0.02 | 0.09 |

At 40 ms ReadIndex takes 2.5 round trips, not 2: openraft sends one heartbeat at a time to each follower, so
a read first waits for the previous one.

We ship the quorum read. It also needs no leader (see leader-failover.md). In its textbook form it waits for
every write in progress, for ever if all disks are full, so replies also carry the vote and the commit index,
which make a ReadIndex proof in the same round trip.

The lease is ten times cheaper again and removes the latency, but it is not even a switch. A suspended virtual
machine would serve stale files, each log entry of a publish would wait 220 ms, and a retried publish that finds
its change already applied would be confirmed without that wait.

## Where the CPU goes

We expected 40 µs per round, from counting system calls. It is about 170 µs, and 400 µs on a loaded host. The
profile is flat, with no symbol above 2.3%: a round is three thread wake-ups (the caller's origin, the peer, the
reply), each of which runs TCP, TLS and the executor after an idle period. Only fewer wake-ups help.

| `barrier_interval`, loopback | µs per call at 1,000/s | at 50,000/s | p99 ms |
|---|---|---|---|
| 0 | 121 | 16.4 | 0.4 |
| 0.5 ms | 122 | 4.7 | 0.7 |
| **2 ms** | 102 | 1.8 | 2.3 |
| 5 ms | 44 | 1.2 | 5.3 |

With 2 ms, barriers cost at most 0.09 cores per serving origin with three voters, and 0.16 with five. A caller
that overlaps with no other is not delayed.

- A timerfd that is disarmed between rounds, together with one shared tick for the periodic tasks, cut idle CPU
  from 2.8% to 1.8% of a core and CPU per call by 23% at 10,000/s (one pair of runs on a loaded host; not
  measured apart). tokio's timer had rounded a 0.5 ms interval up to nearly 2 ms.
- A single origin sends no heartbeat and does not poll: 0.5% of a core became 0.02%. Three idle origins use
  1.3% together.

## End to end

`scripts/benchmark 4k,mixed --only splitkey --origins N`, one worker per origin, three runs:

| | 4 KiB requests per origin CPU-second | Mixed traffic, GB per origin CPU-second |
|---|---|---|
| One origin (no messages) | 113,000 (105,000-117,000) | 1.49 (1.49-1.50) |
| Three, quorum read | 43,000 (40,000-44,000) | 0.90 (0.61-0.92) |
| Three, ReadIndex | 31,000 (30,000-32,000) | 0.76 (0.53-0.78) |

So three origins that share 50,000 requests/s miss the 14 µs: they use 23 µs, of which about 5 µs are the
consensus threads. Most of the rest is lost batching. Per thread, on a loaded host, three workers woke 3,600
times a second where one woke 470 times. Both costs are per batch, so they shrink under load: with 1,000
connections the consensus threads took 2 µs per request, and three origins reached 75% of one origin's
efficiency instead of 58%. An interval of 5 ms gained nothing there, because the clients then sent less.

## Which thread drives a round

A round took up to five wake-ups besides the requests' arrivals: the consensus thread for the call and for its timer,
the peer, the consensus thread for the reply, and the worker. Each costs 25 to 50 µs in these guests.

| Design | For | Against |
|---|---|---|
| The consensus thread always (first release) | Workers are isolated from each other | The most wake-ups |
| A driver per worker (not built) | No lock and no hop | Rounds grow with workers: by estimate 77,000 probes/s for the design's 128 workers, on five voters' threads |
| Whichever worker finds the driver idle (not built) | One round for all | A worker that an edge saturates delays every other worker |
| **A worker while all waiters are its own, otherwise the consensus thread** | No hop without contention; isolation and shared rounds with it | An origin with many busy workers gains nothing, but there the rounds cost under 1% of 16 cores |

The driver became a non-blocking object behind a mutex, with its own epoll instance. The messages did not change.
[small-requests.md](small-requests.md) has the gain.

- The owner keeps watching the sockets when it has no round. Otherwise it would read a far peer's reply at the next
  request, take the pause for a round trip, and hedge late when the near peer fails.
- tokio wakes its thread for a registered descriptor even if no task waits for it, so the consensus thread deregisters the
  epoll instance while a worker is the owner.

Checks after the change:

| Check | Result |
|---|---|
| `failover` at 0, 40 and 100 ms, six trials each, all three at once on 8 cores | Longest gaps 32, 124 and 232 ms without a publisher, and 29, 556 and 899 ms with one |
| `splitkey-faults run --seed 7 --faults 40 --origins 3 --edges 2 --clients 24 --previous-binary FIRST_RELEASE` | 37,698 responses, no violation |

## A driver without I/O

The driver owned an epoll instance and read the clock, so its timers could be tested only on real sockets. It now takes the time
and the local state as arguments and returns probes and verdicts, and `barrier/simulation.rs` runs it on a simulated clock.

The first simulation found waste that no test on sockets had shown. A round asked all voters once it had "enough" positions and no
proof, and it counted any position. So a near learner's reply to the periodic probe made 25 pending rounds ask every continent. A
round now waits for the peers that it asked.

The split costs little: `barrier 3 0 2000 1000 1000 50000`, run five times side by side with the old driver on a loaded host, used about
3% more CPU per call (from 4% less to 11% more), with the same system calls. Three idle origins use 1.5% of a core instead of 1.3%.

Rounds had always overlapped, but one connection's barriers had not: a pipelined request that arrived during a barrier waited for
that one and then for its own. It now starts its barrier on arrival, up to 32 per connection.

Freshness also depended on the order of calls in the worker: an early barrier was valid only because it began after the last read,
and the engine's comment asked for something else. Reads and barriers now go through one counter (`relay/epoch.rs`), and a
barrier refuses a batch from a later read.

## The barrier, as released in 0.3.0

Requests share rounds of one round trip, which start `consensus.barrier_interval` apart and overlap. A round asks the nearest voters that
make a majority, and all voters if it is slow or proves nothing. The local state is fresh if either holds:

- a majority has no entry after the applied one, which needs no leader;
- the leader has committed nothing after the applied entry, and a majority has accepted no later leader,
  which does not wait for writes in progress.

A busy worker reads its links once per round, which delays each handshake flight by up to that interval (at most 4 ms).
