# Hedging as a state machine, and fill units

## Problem

`run_fill` chose nodes, kept timers, assigned blame and did I/O in one loop of 130 lines. Its deadline came from three
rules (three times the mean latency, half more per chunk, 50 times a timer's lag), and only real sockets could test it. Edges
that lacked CPU raised one cold workload's origin share from 3.6% to 5.4%. The mean took 16 fills to follow a change,
was capped at 2 s, and was read once at the start of a fill, so a burst of fills all hedged on the latency of the quiet time before it.

## Design

`fill/hedging.rs` takes results, chunks and the time, and returns actions. `fill/simulation.rs` runs 24 of them with single flight on a virtual clock.

| Option for the deadline | Verdict |
|---|---|
| An estimator per node, as TCP has | With 300 peers most have no samples, and a slow node would set its own deadline |
| A token bucket of hedges, as gRPC has | A second mechanism, which a paused owner of 48 fills exhausts at once |
| The peer acknowledges at once, and gets a long deadline for it | A withholding peer acknowledges too, so the long deadline is the one that counts |
| One estimator per distance and size class; expired deadlines and late timers are samples (chosen) | Acts as a budget: each expiry raises the timeout about 1.75 times for the fills that still wait |

The deadline is computed again every 100 ms, so it follows samples from other fills. The price is paid for a paused peer: its
first fill hedges on time, and its other fills wait until that one has had it avoided, about one timeout later.

In the simulation, 400 segments are each read by 6 edges, and half-way through every wake-up starts to wait for a CPU. Four seeds each:

| Wait per wake-up | Origin copies | Correct peers avoided | Longest fill |
|---|---|---|---|
| 0 | 1.000 | 0 | 0.14 s |
| Up to 50 ms | 1.000 | 0 | 1.1 s |
| Up to 200 ms | 1.000 | 0 | 3.8 s |
| 0, one edge unresponsive | 1.000-1.005 | 0-7 | 2.1-4.1 s |

Correct peers are avoided in the last row because they wait for the unresponsive one, and are overtaken by an edge that already avoids it.

With real processes, two fleets of 3 origins and 40 edges shared one core of a busy machine (`fleet-scenario cold-image --image-size 32MiB`,
three alternating pairs). Release 0.1 took 1.19, 1.07 and four times 1.00 copies. The state machine, in a slower development build, took 1.07 and five times 1.00.
That is too few events to call it a gain; the simulation is the stronger evidence.

## Excerpts

One request for 512 one-byte ranges, 1 MiB apart, filled 513 MiB. It now fills 32 MiB.

| Option | Verdict |
|---|---|
| Smaller segments | Eight times the files, index entries and requests for every image |
| The origin sends short ranges as literals | Moves the threshold only, and the bytes are never cached |
| Verify 1 KiB instead of 64 KiB | The origin stores no such tree nodes, and would hash the whole group for each |
| Partial segment files | A new disk format, for content that is seldom read again |
| Excerpts in memory, and the whole segment once they reach a quarter of it (chosen) | zsync clients of one image end up with cached segments, at 1.25 copies at most |

An excerpt is requested with a header on the existing route, because a node of version 0.1 ignores it and sends the whole segment, which is usable.

## Unread responses

A peer's permit was released at the response's first chunk, so 3,200 unread responses held 1 GiB. Holding it in the body was the first idea, and is not
enough: hyper drops the body once the last piece is in the HTTP/2 library's queue, which for a small segment is at once. The origin had that
flaw too. The permit now belongs to the bytes (`hold_until_sent`). In the test the peer grows by 82 MB, its memory tier and 256 fills included.

## The deadline, as released in 0.3.0

There is one deadline: the next node is asked after `timeout × 2^level` without progress,
and after 8 s at the latest, or 20 s while the edge's own timers are over 80 ms late. While a client or a peer waits, only the awaited chunk is progress from a peer.

| Term | Value |
|---|---|
| `timeout` | The smoothed time to a first chunk plus four times its variance, as in TCP, between `fill.hedge_delay` and 4 s. It is kept per size class for regional peers, other peers and origins. An expired deadline is a sample too, and so is 50 times the lateness of a timer. So congestion, or a lack of CPU, lengthens the deadlines of all fills before most of them hedge |
| `level` | 1 for each unfinished hedge (at most 2), 1 if the next node is an origin, and 2 if the transfer has begun and nobody waits for it |

A fill does not wait for a peer that is avoided. If every node fails, a client's read is retried for 5 minutes,
or for 5 s if every origin lacks the blob.
An origin refuses a hedge if its own uplink cap is what delays the segment, until it has sent the delayed
peer another 32 MiB.
