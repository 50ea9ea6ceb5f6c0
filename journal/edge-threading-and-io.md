# Threads, system calls and content access at the edge

## Problem

An edge must deliver twice nginx's bytes per CPU-second, and match it on 4 KiB files although each request also crosses a link. The choice of scheduler, I/O interface and content access shapes the whole data path.

## Method

The product was written with one event loop per core, and the alternatives were checked afterwards in a model, `experiments/edge-threading-and-io`. It has real sockets, a round trip over a shared link and the real record layer, but no origin or TLS clients. Four workers serve 256 connections from 1 GiB.

Cells are bytes per CPU-second relative to the first row: one run on a nearly idle machine, then the range of four runs, three of them on an oversubscribed one.

| Design | 4 KiB | 64 KiB | 8 MiB |
|---|---|---|---|
| epoll per core, content in huge pages (GB per CPU-second) | 0.23 | 1.91 | 1.91 |
| io_uring for each batch of reads and writes | 1.11 (0.88-1.11) | 0.90 (0.90-1.03) | 0.90 (0.90-1.10) |
| tokio's work stealing, one task per connection | 0.76 (0.51-0.76) | 0.63 (0.63-0.89) | 1.00 (1.00-1.44) |
| Content in 4 KiB pages | 0.97 (0.92-1.08) | 0.89 (0.89-1.07) | 1.00 (0.90-1.25) |
| Content through mmap | 1.10 (0.85-1.10) | 0.79 (0.79-1.00) | 0.89 (0.85-1.15) |
| Content through `pread` for each write | 1.06 (0.76-1.06) | 0.50 (0.50-0.72) | 0.56 (0.56-0.92) |

## Findings

- **Work stealing** loses a quarter or more on small files. A task sees one connection, so a 64 KiB response fills 4 of the CBC kernel's 16 lanes, while an event loop fills them across connections.
- Work stealing won on large files when the machine was oversubscribed, which was unexpected. A task writes to one socket until it is full, so the same was tried in the product, without a clear gain (edge-socket-writes.md).
- **io_uring** changes nothing measurable. `sendto` is 58 to 62% of the real edge's profile at every file size, but that is TCP's work, which a ring does too. `epoll_wait` is 4% on 4 KiB files and 0.2% on large ones.
- **`pread` for each write** is the worst option. mmap is close to anonymous memory, but it can block a worker on a page fault and returns unverified bytes (edge-cache.md).

## Decision

One epoll loop per core, reading verified blocks from memory. What work stealing would give, balance, comes from one listener that hands each client to the worker with the fewest. `SO_REUSEPORT` would save that hand-over, which with all other control work is 4% of CPU time on mixed traffic, but it cannot avoid a worker whose origins have failed.
