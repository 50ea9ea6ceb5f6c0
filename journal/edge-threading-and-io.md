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

## In the product

`experiments/edge-threading-and-io/product-variants.patch` applies to commit 75680c5 and selects each variant by an environment variable. `STEALING_THREADS=N` runs each worker, with its engine and links, as a task on N tokio threads; more `relay.workers` than threads give the scheduler something to steal. `URING=1` submits each batch of client writes with one system call.

Work per CPU-second with four saturated threads and 256 clients, in five alternating rounds on an idle 32-core Zen 3 guest:

| Design | `4k`, thousand requests | `64k`, thousand requests | `large-files`, GB |
|---|---|---|---|
| epoll per core | 47.0 (46.4-49.7) | 17.7 (17.5-18.9) | 1.80 (1.69-1.84) |
| Work stealing, 4 tasks | 46.3 (44.9-48.2) | 17.8 (17.0-19.4) | 1.81 (1.73-1.86) |
| Work stealing, 16 tasks | 35.8 (34.7-37.1) | 15.6 (14.8-15.9) | 1.76 (1.68-1.81) |
| io_uring for writes | 50.1 (49.5-51.2) | 17.8 (17.4-19.0) | 1.75 (1.58-1.78) |

With two threads on a shared Zen 5 machine, the medians in the same order were 49.5, 49.2, 39.3 and 42.7 on `4k`; 22.9, 22.3, 18.6 and 22.3 on `64k`; and 2.13, 2.24, 1.94 and 2.37 on `large-files`, with ranges of 20% or more.

The product confirms the model. The scheduler itself costs nothing, but tasks that are small enough to steal make smaller batches and more link writes, and lose 24% on small files. io_uring gained 7% on `4k` on one machine and lost 14% on the other. These loads are even, so they do not show what stealing gains under imbalance.

## Decision

One epoll loop per core, reading verified blocks from memory. What work stealing would give, balance, comes from one listener that hands each client to the worker with the fewest. `SO_REUSEPORT` would save that hand-over, which with all other control work is 4% of CPU time on mixed traffic, but it cannot avoid a worker whose origins have failed.
