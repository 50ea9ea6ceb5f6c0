# Listings of huge directories

## Problem

A listing needs a `Content-Length`, and one of a million entries has 142 MB. Rendering it at once would stall a worker,
and each slow client could pin a different version of it in memory.

## Options

- **Cache rendered listings** (not built): the cheapest repeat, but it needs a thread, single flight and a memory budget,
  and each publish invalidates it.
- **Render twice, 60 KiB per turn** (chosen): once to measure and once to send. The state is one cursor into the
  persistent tree.

## Measurements

`cargo bench --workspace --bench origin -- listing`: one worker, one run each, at a load average of 60 to 100.

| Entries | Head and end, with `write!` | With plain appends and a cached date |
|---|---|---|
| 100 | 1.6, 1.6 ms | 1.5, 1.5 ms |
| 10,000 | 18, 35 ms | 5.5, 17 ms |
| 1,000,000 | 1.3, 2.6 s | 0.32, 1.2 s |

Packages on the same worker had a p99 of 16 ms beside the largest listing, and then 10 ms.

The first slice was originally measured on arrival. A pipeline of `HEAD` requests could then buy 60 KiB of rendering for
each 30 bytes, outside the round robin, so every slice now waits for its link's turn.

Three later runs on reserved cores gave the figures in docs/performance.md. Measuring costs 0.3 µs per entry, so a
directory of 10,000 entries delays its head by 3 ms, and nothing more was built.
