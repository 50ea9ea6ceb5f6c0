# The origin's fixed costs

## Problem

A request cost 12 µs on a saturated worker, 131 µs on three lightly loaded origins and 253 µs on eight. Three idle origins took 0.067 cores, with 220 wake-ups a second each.

## The floor

A request is served after asking a set of origins, and a publish is confirmed after another set has acknowledged it. Without a clock the sets must intersect. If publishing
survives any `f` silent origins, the first has `f + 1` members, because fewer could be cut off together and go on serving. So a round asks one peer with three voters or in a regional
pair, two with five voters, and three from a learner. The barrier already did that, and its proofs did not change.

`experiments/read-barrier/round-floor.c` measures one exchange after 2 ms of sleep, without TLS. CPU µs in two runs on a shared Xeon guest:

| | Requester | Responder |
|---|---|---|
| Only the sleep | 27, 25 | |
| UDP | 90, 77 | 73, 62 |
| Blocking TCP | 93, 55 | 83, 22 |
| TCP with epoll | 94, 54 | 83, 15 |

The runs differ more than the protocols. A round costs about 45 µs at its requester and as much at each responder, and nearly all of that is the wake-up.

| Not built | Why |
|---|---|
| Invalidation, with no rounds | It has `f = 0`: one silent origin stops publishing, unless a lease ends its reads |
| Authenticated datagrams | No cheaper, and they need another port |
| The responder's kernel answers: a TCP ACK proves that a socket, which is reset before each change, was still open | Only TCP-MD5 could authenticate it on our kernel, and proxies and NAT break that. Our prototype timed out, and we did not trace why |
| Origins share rounds | It adds a hop, and edges now send light load to one origin |

## Changes

`scripts/benchmark-deployed small-files`, three origins with four workers, no LTO. Most cells are single runs, and the same build varied by 15% between runs.

### Shards

Links and connections belong to *shards*, and one thread runs all of them until it is busy. Edges cannot do this without twice the links, and moving a link between engines would move keys
and scheduled tags. One thread also owns the barrier's driver, so a round needs no hop. Alone, at 1,000 requests/s on the shared guest: 780 to 562 µs per request, and 4,100 to 2,400
switches a second of the relay threads.

We first spread the shards at 50% utilization. But a worker at 1,000 requests/s is already 35 to 40% busy, mostly with waking up and cold code, and that part shrinks as its turns grow. Two runs on an idle EPYC:

| µs per request at | 1,000/s | 3,000/s | 10,000/s |
|---|---|---|---|
| 50%; all workers after 10 ms of saturation | 523, 573 | 335, 408 | 218, 253 |
| 70%; twice as many | 512, 524 | 307, 343 | 191, 241 |
| **85%; twice as many after 20 ms** | 490, 579 | 318, 364 | 183, 224 |

Pinning the relay threads gained nothing (515 against 498).

### Intervals that follow the load

Concentration gives one thread the input of twelve, which turned on the full `input_interval` at light load. That saved a fifth of the time and tripled the median session, to 14 ms. Both intervals
now grow with the rate. With all load on one origin, on the idle machine; cells are µs per request, and the session's median and p99 in ms:

| Full intervals from | 1,000/s | 3,000/s | 10,000/s |
|---|---|---|---|
| Release 0.4.0, two runs | 696, 683; 5.3, 5.3; 15, 12 | 513, 450; 8.2, 8.1; 25, 25 | 263, 230; 22, 21; 340, 242 |
| 16,000 inputs and 6,000 requests a second | 424; 5.4; 12 | 224; 9.1; 25 | 141; 21; 260 |
| **32,000 and 12,000** | 470; 5.3; 10 | 293; 7.8; 21 | 163; 18; 299 |
| Never | 449; 4.9; 9 | 345; 5.0; 15 | 351; 5.4; 315 |

The second row is cheaper, but its median at 3,000/s is worse than the release's. The p99 at 10,000/s does not depend on the origin's settings; we did not find its cause.

### A thread for each requester

A barrier's connection moves to a blocking thread at its responder. An answer costs 45 to 60 µs there, which is the floor above. With the hop gone too, the consensus and responder threads
take 60 µs per request at 1,000/s instead of 112; the two were not measured apart. A large entry or a snapshot no longer delays an answer.

### Timers

Periodic tasks sleep until a common multiple of Unix time, a follower's consensus tasks run once a second or at a change of its view, and descriptor updates wait for a change. An idle origin of eight,
with three edges, went from 24 to 14 millicores and from 235 to 105 wake-ups a second. Aligned keep-alives, and an exchange of histories with four peers at a time, came later and were not measured apart.

## Result

Three alternating rounds against commit ea16a861, at a load average of 100 on 32 cores. The later build also has the concentration on one origin, and the other changes up to commit 00c9a8d2.

| Before; after | µs per request | Median session, ms | p99, ms |
|---|---|---|---|
| Small files, light | 580 (554-617); 364 (325-380) | 6.0 (5.7-7.8); 6.0 (5.6-6.1) | 44 (18-55); 27 (17-27) |
| Long tail, medium | 203 (194-205); 130 (121-132) | 12 (10-13); 7 (7-28) | 98 (48-118); 49 (32-336) |
| Long tail, heavy | 159 (152-164); 113 (92-113) | 32 (19-64); 12 (9-213) | 549 (125-573); 121 (65-1,638) |

On small files that is 0.55 (0.54-0.60) and 0.92 (0.84-1.02) times nginx. The long tail's worst latencies are above all earlier ones; we did not trace them.

## What remains

- At 1,000 requests/s the origins still take about as much as nginx. The relay thread's profile is flat: a quarter is sleeping and waking others, and no other function has over 3.3%. The same work costs a third
  as much in batches, so the rest is cold caches, and only latency buys batches.
- 3, 8 and 32 origins take 199, 290 and 528 µs per request at 3,000/s (the second row's intervals), which misses the targets of 1.25 and 2 times. Of the 91 µs more at eight, the second responder has 19, the requester up to 34,
  Raft 13 and the control threads 22. At 32 the control threads have 193 and Raft 62, a publish included.
- Half of the control threads' idle wake-ups are tokio's workers waking each other. One thread saved 8 µs at eight origins, but fill and replication would need a runtime of their own.
- Learners get ten heartbeats a second, for 3 millicores each and 1 at the leader. openraft has one interval for all members.
- With several active workers the consensus thread drives the rounds again, for 10 to 25 µs per request.
