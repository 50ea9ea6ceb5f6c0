# Wake-ups, and the cost of each

## Problem

At light load, three origins cost as much as nginx on small files. [Earlier work](fixed-costs.md) blamed wake-ups and cold caches. This entry counts them.

Unless stated otherwise, figures are from a shared guest with Zen 5 CPUs, whose other 22 CPUs had a load average of 100 to 400. Builds have no link-time optimization.
Consecutive runs of one build differ by 15%, so variants ran at the same time. On the same 10 CPUs, their ratio repeats within about 1%; on separate CPUs, only within 5%.

## What wakes an origin

`small-files` at 1,000 requests a second, from `perf` tracepoints. A session is a handshake and two requests.

| Thread | Sleeps per session | For what |
|---|---|---|
| Relay | 3.5 to 4.2 | ClientHello, Finished, two requests and 1.3 to 1.7 barrier replies; some share a turn |
| Responder | 1.3 to 1.7 | One for each round |
| Control, three origins | 0.5 | Timers, tokio's workers waking each other, edges' heartbeats and polls, publishes |
| Consensus, three origins | 0.2 | Raft's heartbeats and timers |

The relay thread makes 4.5 writes, 4.3 reads and 9.6 waits or polls per session. By their lengths, 4.5% of its writes have only frames that no client waits for.
Credit, Close and close_notify already ride on other frames. So our first guess, that many wake-ups are unnecessary, is wrong for this traffic.
On `packages` at 500 requests a second, 13% of the writes are such frames, and 21% of the reads are only pings or credits.

Samples of all CPUs, in µs per request. Sampling only the process overstates context switches, because it arms a timer at each.

| | Relay | Responder |
|---|---|---|
| Writes: waking the receiver's halted CPU | 40 | 8 |
| Writes: TCP, with the receiving side of loopback | 29 | 9 |
| Reads, waits and polls | 22 | 5 |
| Curves, HMAC and the rest of AWS-LC | 60 | 2 |
| Other user code, with no function above 3% | 131 | 10 |

A chain of 2,000 dependent operations shows what a sleep does. Median ns for each:

| Sleep | None | 0.1 ms | 0.5 ms | 2 ms |
|---|---|---|---|---|
| Loads within 128 kB | 3.9 | 7.3 | 12 | 18 |
| Jumps within 128 kB | 0.8 | 1.6 | 4.2 | 12 |
| Jumps, each to another page | 1.6 | 3.8 | 6.5 | 37 |

So the cost follows the length of the code path, not its arithmetic. One rustls record of a few bytes cost about 7 µs, and an origin had five for each request.

## Changes

CPU µs per request on `small-files --scale 0.1 --phases warm-light`, each round in order.

| Change | Part | Before | After |
|---|---|---|---|
| **Barrier frames** | All origins | 360, 365, 361, 358 | 345, 348, 344, 345 |
| | Responders | 28, 30, 30, 29 | 19, 21, 20, 19 |
| **Sealed records on links** | All origins | 409, 428, 439, 378, 392 | 389, 407, 421, 368, 379 |
| | All edges | 301, 309, 327, 284, 296 | 275, 281, 297, 256, 266 |
| The same, on separate CPUs | All origins | 340, 353, 420, 403 | 340, 352, 412, 363 |
| | All edges | 241, 248, 305, 284 | 232, 236, 278, 245 |

**Barrier frames.** A probe is a tag of 16 bytes and a reply has 144, sealed in place with AEGIS-128L under an exported key. The responder no longer allocates. A probe must be authenticated although
it is empty: otherwise someone on the path could collect replies in advance. The rounds and their proofs did not change.

**Sealed records** do the same for [relay links](../docs/protocol.md#sealed-records). The change-over took most of the thought:

| Option | Why not |
|---|---|
| A second ALPN identifier | Release 0.4.0 refuses an offer of two, and the handshake may read past its last record |
| Our own TLS records, from rustls's extracted keys | A peer's KeyUpdate needs the traffic secret, which the buffered API does not give |
| close_notify as the end of the TLS records | rustls does not tell how many bytes followed it |
| **A marker that looks like the start of a long record** | Chosen. The reader needs no record boundaries, and holds nothing back |

The marker is not authenticated, so the next key depends on the plaintext length before it.

### No ping after a closed connection

An edge pings 100 ms after a request. In a large fleet most links are quiet, so nearly every session ended with a wake-up for that ping. The origin's Close now cancels it, if no other connection
has sent a request. With 24 edges and 402 sessions in 8 s, pongs in a write of their own fell from 397 to 216, and all reads and writes by 5%. The CPU time is within the noise: development builds
took 1,610, 1,739 and 1,469 µs per request before, and 1,602, 1,751 and 1,457 after. Sending the ping early, with the deferred Close, would miss an origin that fails during a wide-area barrier.

## Result

Barrier frames and sealed records together (commit 5e2315cc against its parent), in the real profile on an idle guest with 32 Zen 3 CPUs. Three alternating rounds with different seeds:
`bench-deployed small-files packages --dedicated --threads 16 --duration 4s --scale 0.2`.

| Traffic | Origins' µs per request: before | After | Origins to nginx | Edges to nginx: before | After |
|---|---|---|---|---|---|
| `small-files`, light | 384, 363, 348 | 333, 337, 323 | 1.14, 1.05, 1.11 | 1.15, 1.20, 1.26 | 1.40, 1.29, 1.35 |
| `small-files`, heavy | 174, 163, 153 | 162, 156, 144 | 1.88, 1.81, 2.00 | 2.08, 1.96, 2.07 | 2.18, 2.10, 2.27 |
| `packages`, light | 384, 608, 462 | 365, 606, 442 | 1.21, 1.68, 1.42 | 1.39, 1.59, 1.50 | 1.46, 1.62, 1.50 |
| `packages`, heavy | 309, 300, 261 | 300, 296, 242 | 1.85, 2.10, 1.96 | 1.67, 1.74, 1.77 | 1.70, 1.78, 1.78 |

The ranges of p50 and p99 overlap in every row. At 4,000 requests a second, eight origins took 216, 237 and 227 µs and three took 176, 181 and 187: 1.23 times (1.21-1.31).
The earlier 1.38 is from phases of the same length but another run, so the difference is not this change's alone. `images`, `long-tail`, cold caches and 32 origins were not run.

## Not kept

| Option | Result |
|---|---|
| Run the barrier's driver and poll its sockets only in turns that need it | No change: 345, 348, 344, 345 against 346, 349, 362, 343 |
| Ask the same voter until another is 0.5 ms nearer, to keep one responder warm | No change. With the row above (`skip-and-sticky.patch`), origins took 1.39 to 1.41 times the edges' time, against 1.39 to 1.44 |
| Prefetch the 2,000 or 5,500 most sampled lines of code after each wake-up | It takes 3 or 6 µs of a turn's 175, and saves as much. Modes alternated every 13 ms in one process |
| Link the 1,500 sampled functions side by side, in 1 MB instead of 850 pages (`order-functions`) | 404, 420, 430, 378, 391 against 389, 407, 421, 368, 379. We expected 5% less, from the jumps above. An exact symbol list gained nothing either |
| Keep freed memory for 30 s, since a publish's page faults had 6 µs per request | Control threads: 25, 22, 22 against 25, 22, 19 |

## Not built

| Option | Bound |
|---|---|
| io_uring, or one epoll instance | All waits and polls have 13 µs per request, of which the sleep itself is most |
| Prepare the response while the round is in flight, and never sleep for the reply | About 20 µs per round, but only where a round trip is shorter than the 70 µs of preparation, as on loopback |
| The edge fetches a voter's position for the hash of the request | The barrier would begin before the request arrives, and the responder's cost stays |
| Replies queued in the responder's kernel, which the requester's window releases | They are older than their probes, so a proxy on the path could keep them |
| One responder among five voters | A publish would need four voters, or one of each pair, so two failures could stop it ([the floor](fixed-costs.md#the-floor)) |
| Hold a link's Close frames and pongs until the barrier's responses | 3 µs per request |

## What remains

- **A round** still costs about 80 µs, and light load has 0.65 to 0.87 rounds per request. A third of that is the two interrupts that wake halted virtual CPUs. Only a clock, or latency, removes rounds.
- **An idle origin** takes 11.4 millicores among 8 and 11.3 among 32: control threads 5.4, consensus 4.1, the rest 1.9. No item has more than 0.7, apart from Raft's heartbeats with about 2.5 in all.
  On `packages` at 500 requests a second, three of them are 65 of 446 µs per request. Next: slower heartbeats for learners, which openraft lacks (2 millicores each), and the periodic tasks in one tokio task (under 1).
- **A publish** of the benchmark costs each origin about 30 to 40 ms. Page faults have a fifth of that, file system calls a seventh, and the rest is flat.
- **Eight origins** on the shared guest took 293 µs per request at 4,000 a second and three took 222, in one run with barrier frames. Of the 71 µs, the second responder has 12, the relay threads 28, consensus 17 and control 12.
  The requester may wake once for each reply; waiting only for the later one is the next step.
