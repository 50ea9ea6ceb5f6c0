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

This gains 1.11 (146 turns per MB against 199), less than the prototype, which also deferred while an origin would have read early. A margin of once the collection time gained nothing (0.99).
On `packages`, whose origins are rarely idle, it gives 0.99. Origins whose clocks or distances differ by a millisecond or more each need a wake-up of their own; that was not measured.

## Accepting

`accept` allocates a socket and a file before it finds the backlog empty, and rustls parsed each ClientHello only to look for one ALPN identifier. A `poll` and a substring search
replaced them. Together they gave 1.04 in one run and 1.10 in another; they were not timed apart.

## Not built

| Candidate | Evidence |
|---|---|
| Keeping small chunks in memory from their second read | Page-cache reads had 1.2% of the samples on small files and 3% on the long tail, and the relay thread's checksums 0.2% |
| Not answering the close_notify of a client that has closed | It replaces a record and a reset with a FIN and its acknowledgment |
