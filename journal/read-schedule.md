# Reading clients on the origins' schedule

## Problem

Warm edges served small files at 1.83 times the efficiency of nginx caches, against a target of 2. A session of two files cost an edge 6.5 calls of
`epoll_wait`, 4.4 context switches, 8.5 reads, 5.3 writes to the client and 4.5 to links and peers. No function of the edge had over 2% of the samples: as
[at the origin](light-load.md), the unit of cost is the wake-up. `relay.batch_delay` saves wake-ups, but clients wait for it.

A busy origin reads its links only every 4 ms. What an edge sends in between lies in the origin's socket, and could as well lie in the client's.

## Method

Whole runs on this shared Zen 5 guest differ by 10% or more. So one build contains all variants, every node switches between them each 50 to 64 ms in the same
pseudo-random order, and each relay thread logs its CPU time and bytes per slot (`experiments/read-schedule`; `XP` lists the variants' bit masks and `XP_LOG` names the log).
A regression on the slots' bytes, edge and second then resolves about 2%. It leaves out the fill threads, and dilutes a variant whose effect outlasts its slot.

## Options

`bench-deployed small-files --phases warm-80`, 3 origins and 6 edges on 16 CPUs. The prototype read the origins' clock directly.

| Variant | Bytes per CPU-second | Turns per MB |
|---|---|---|
| Before | 1 | 233 |
| The origin's output waits for the barrier, as in release 0.2.0 | 1.00 | 208 |
| Origins read at multiples of the interval | 1.02 | 227 |
| That, and the edge holds its link writes until 0.5 ms before | 1.01 | 228 |
| **That, and it ignores its clients until then** | **1.17** | 88 |
| That, and the output waits for the barrier | 1.16 | 71 |

Holding only the writes was a wrong guess: they had 7.5% of the samples, but its timer is a wake-up too. In two pairs of whole runs the session's median took 22.0 and 21.0 ms before,
and 21.8 and 21.0 with the chosen variant.

## Design

A real edge knows neither the origin's clock nor the one-way delay.

| Estimate | Verdict |
|---|---|
| The origin announces the time to its next read, and the edge subtracts the round trip | An announcement that is read late makes every write miss its read. The round trip includes the origin's own wait |
| **The origin reports when it read the edge's timestamp** | The difference is the sum of offset and delay, plus a uniform wait. Its minimum is a lead that has worked once, and only the path to the origin matters |

The 7/8 quantile gives a second estimate. Between the two the edge reads clients at once, so jitter, or an origin that is too busy to keep its schedule, shortens the deferral down to nothing.
The margin is twice the measured time to collect the input. Timestamps are sent only with 16 requests per link for each, so a quiet edge behaves as before.
A second epoll instance has the events that are never deferred: links, wake-ups by the cache, and the writability of clients whose socket has been full.

This gains 1.11 (146 turns per MB against 199), and 1.05 on a busier machine. That is less than the prototype, which also deferred while an origin would have read early. A margin of once the collection time gained nothing (0.99).
On `packages`, whose origins are rarely idle, it gives 0.99. Origins whose clocks or distances differ by a millisecond or more each need a wake-up of their own; that was not measured.

## Accepting

`accept` allocates a socket and a file before it finds the backlog empty, and rustls parsed each ClientHello only to look for one ALPN identifier. A `poll` and a substring search
replaced them. Together they gave 1.04 in one run and 1.10 in another; they were not timed apart.

## The loss against release 0.2.0

Commit 641a6ea to release 0.2.0, both with LTO, in alternating whole runs of `small-files`:

| | Edges | Origins |
|---|---|---|
| As it is; 5.7% of the bytes miss, against 4.4% | 0.91 (0.90-1.01) | 0.95 (0.83-0.96) |
| Without misses and publishes | 0.95 (0.91-1.07) | 0.85 (0.79-0.96) |
| The same, with `concentrate_load = false` | 0.92 (0.83-1.00) | 0.95 (0.87-1.00) |

Edges made 7% more reads and calls of `epoll_wait` for the same writes to clients. The origin's output no longer [waited for the barrier](light-load.md), so each link got two writes
per round; that removal had been judged by the origin's time alone. The first table found nothing, but a longer run gave 1.06 for the wait by itself and 1.04 on top of the deferral. It is back.
Most of the origins' loss goes with concentration, which [balancing by demand](balancing.md) replaced. In the finished design, with slots of 200 ms:

| | Edges | Origins |
|---|---|---|
| **Schedule and wait** | 1 | 1 |
| Without the wait | 0.98 | 0.97 |
| Without either | 0.94 | 0.99 |
| A wait even after a barrier of over 1 ms, which would delay every handshake of distant origins | 1.00 | 1.03 |

## Result

Three alternating rounds on 16 CPUs beside builds, without LTO. Commit 28e6d6d lacks the wait, and also has fill as frames.

| Edges | 641a6ea | 28e6d6d | Session median, ms |
|---|---|---|---|
| `small-files --scale 0.5 --capacity 5000`, to nginx caches | 1.59 (1.46-1.62) | 2.07 (2.03-2.12) | 22.5; 20.0 |
| `long-tail --scale 0.3 --capacity 1500`, warm, to nginx caches | 0.80 (0.76-0.80) | 0.93 (0.90-1.03) | 137; 119 |
| `packages --scale 0.2`, hits, to nginx | 1.94 (1.71-2.33) | 1.78 (1.62-2.42) | 93; 61 |

On the long tail the fill thread has 53% of the samples, and first use of new memory another 4% on the relay thread.

## Not built

| Candidate | Evidence |
|---|---|
| Keeping small chunks in memory from their second read | Page-cache reads had 1.2% of the samples on small files and 3% on the long tail, and the relay thread's checksums 0.2% |
| Not answering the close_notify of a client that has closed | It replaces a record and a reset with a FIN and its acknowledgment |
