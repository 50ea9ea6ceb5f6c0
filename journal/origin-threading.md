# Thread-per-core against work stealing at the origin

## Problem

An origin has up to thousands of links with uneven load. Fixed workers can batch barriers and tags across links, but
cannot move a busy link. A work-stealing runtime balances load, but batches only within a link.

## Options

Both drive the same sans-I/O `Engine`.

- **Thread-per-core:** one engine and one epoll loop per thread. An edge's links go to consecutive workers.
- **Work stealing:** one engine and one tokio task per link. Apply `experiments/origin-threading/work-stealing.patch` and
  set `WORK_STEALING=1`. It omits drain, revocation and the quorum probe.

`scripts/benchmark WORKLOAD --only splitkey --workers W --edges E --rounds 9`, with runs of 0.7 s on a 32-core machine
with a load average of 50 to 100. The ratio is work stealing over thread-per-core, in requests per origin CPU-second.

| Workload | Workers, edges | Ratio, median (range) | Median p99: fixed, stealing |
|---|---|---|---|
| 4 KiB and 304 | 2, 8 | 1.02 (0.80-1.26) | 11.0, 11.3 ms |
| 64 KiB | 2, 8 | 1.12 (0.85-1.31) | 37.4, 33.8 ms |
| Handshakes | 2, 8 | 1.03 (0.71-1.39) | 124, 135 ms |
| 4 KiB and 304 | 4, 1 | 0.94 (0.73-1.12) | 14.5, 16.4 ms |
| 64 KiB | 4, 1 | 0.96 (0.88-1.13) | 12.0, 14.0 ms |

## Decision

The measurements do not separate the designs. The guess that batching across links would win clearly with 8 edges was
wrong at this load: the workers were under half busy, so links were seldom ready together.

Thread-per-core stays because its state (tag port, served-blob set, log buffer, barriers in flight) grows with cores and
not with links, and because the work that is really uneven, bulk tagging, already runs on a shared pool. A saturated
origin with hundreds of links, where batching should matter most, was not compared.
