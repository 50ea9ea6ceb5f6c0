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
  loaded the origins' memory). With it alone, all 10,000 clients of a killed edge got their reset and a new response head within 5 s.
  Their content can take longer: when only five machines with nearly cold caches took them, 56% had body bytes within 5 s.
- The read-ahead rule cut fill by 9% in the first 65 s (one run each).
- `tcp_rmem` alone moved p99 from 4.0 s (one run) to the last row's figures.

## Wrong guesses

- Lost resets were blamed on a saturated interface. With small buffers, 10,000 resets left it without one drop, so the
  exhausted `tcp_mem` is the likelier cause.
- A first read-ahead of one block instead of eight gained nothing (p99 3.7 s both): a busy edge already skips read-ahead.
- Sending the awaited block first should have cut stalls several times. It gained 20%, because most of the wait was for
  the first byte on a new or slow connection.
- Setting `SO_RCVBUF` on links was rejected: it turns autotuning off and is capped by `net.core.rmem_max`, so it would slow
  ordinary networks to help one with very large packets.
