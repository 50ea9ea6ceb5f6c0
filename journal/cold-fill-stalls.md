# Stalls in a cold fill, and after an edge's death

## Problem

In the first full-size release day, 306 of 200,000 downloads stalled for over 10 s, and only 86% of a dead edge's
clients resumed within 5 s (journal/scale-test.md). Neither had been profiled, because only origins were sampled.

The reproduction has the same load per machine: 30 edges on 10 four-core machines at two sites 100 ms apart, and 33 new
clients a second per machine, each reading 30 kB/s from a random offset. It showed a stall of 15.3 s.

## Causes

1. **Socket buffers.** Every slow client held 512 KiB of unsent data: 873 MiB per machine, where `tcp_mem` pressure starts
   at 997 MiB. The 10,000 clients of the dying edge would need 5 GiB, against a limit of 1.5. Those bytes also counted as
   drained, so origins took slow clients for fast ones and tagged far ahead.
2. **Whole segments, in order.** A client needs 256 KiB for its first 8 s, but waited for up to 2 MiB on each of three
   hops. In the first 10 s a machine started about 90 fills a second; their p99 was 6 to 9 s, and 0.7 s from 25 s on.
3. **Receive windows.** `ss -ti` showed new peer connections limited by a window of 86 KB for 1 to 3.5 s, after which BBR
   had left its start-up with an estimate of 6 Mbit/s. The test network's MTU is 60,000, and the default `tcp_rmem` of
   128 KiB holds only two such packets. With 300 edges, nearly every fill from another region is a connection's first.
4. **First use of memory.** Zeroing pages that the virtual machine had never touched took 25% of an edge machine at the
   start and 11% later, then in the page cache. The overlay network took another 24%. BLAKE3 and TLS took 2%.

Waiting for a fill permit or for the disk was not a cause: p99 was under 0.2 s.

## Changes

Each row adds to the previous one. Cells are each download's longest stall in seconds, in three alternating runs of the
first 25 s, with `tcp_rmem` defaulting to 4 MiB (70 packets, as 128 KiB is 90 at an MTU of 1,500).

| Change | p99 | Longest |
|---|---|---|
| None | 3.8, 5.9, 4.7 | 6.7, 11.1, 9.0 |
| The unsent limit starts at 64 KiB and follows the client's speed | 3.5, 4.0, 3.2 | 7.4, 8.8, 6.2 |
| Peers send the awaited block first, and a transfer that is ahead of its readers is not hedged | 2.8, 2.9, 2.8 | 6.2, 5.8, 5.1 |
| No read-ahead on the first miss inside a file | 3.0, 2.4, 1.9 | 8.5, 5.2, 4.9 |

The last two rows also have the edge's reads from the page cache (journal/edge-cache.md), which were not timed apart.

- The unsent limit cut TCP memory from 873 to 122 MiB and origin CPU time from 206 to 118 s (one run each; the first also
  loaded the origins' memory).
- The read-ahead rule cut fill by 9% in the first 65 s (one run each).
- With the default `tcp_rmem`, the last row's build had a p99 of 4.0 s (one run).
- Tripling the hedge delay while two fills are already hedged (`experiments/cold-fill-stalls/hedge-budget.patch`) gave a
  p99 of 3.9, 1.3 and 1.3 s against 1.3, 1.6 and 1.6, on faster machines. It was not kept.

At full size on 100 machines, these changes took the longest stall from 22.5 to 14.4 s and p99 from 6.4 to 4.5 s. Every first
byte later than 9 s came in the first 26 s of the run, from 15 of the machines. Those sampled used 3.7 to 4.0 of their four
cores, which three edges shared with the overlay network.

## The end of a dead edge's connections

10,000 clients read from one edge, which gets SIGKILL. Cells are the share that has new body bytes within 5 s, per run.

| Clients | The edge machine's interface | Reset (kept) | Graceful close |
|---|---|---|---|
| 10 kB/s | Drops 0 and 1,165 packets after the kill | 100%, 99.5%; p99 2.2 s | Not run |
| 25 kB/s | Carries 180 of the 250 MB/s and drops 12,000 packets a second; its one tunnel thread is 98% busy | 56%, 88% | 83%, 90%; p99 10.7 s |

TCP does not retransmit a reset, but the dead port answers a client's next acknowledgement with another, so a client
waits for its own timeout only if both are lost. A graceful close is retransmitted, and so does better at such a loss rate.
The reset stays: clients that ignore truncation would take a graceful close for the end of the file, and a slow client
would first have to read its buffers.

## Wrong guesses

- Exhausted `tcp_mem` looked like the whole cause of the lost resets, because all 10,000 arrived in the first trial with
  small buffers. Those clients were paused, so the interface was idle.
- A first read-ahead of one block instead of eight gained nothing (p99 3.7 s both): a busy edge already skips read-ahead.
- Sending the awaited block first should have cut stalls several times. It gained 20%, because most of the wait was for
  the first byte on a new or slow connection.
- Never hedging a transfer without a waiter let a peer that stalls after one block hold fill permits for 60 s. Such a
  transfer now gets twice the delay. The table predates that bound.
- Setting `SO_RCVBUF` on links was rejected: it turns autotuning off and is capped by `net.core.rmem_max`, so it would slow
  ordinary networks to help one with very large packets.
