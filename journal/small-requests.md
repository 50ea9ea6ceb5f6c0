# Small requests and mixed traffic at the origin

## Problem

The targets are 2x nginx per CPU-second on 4 KiB files, 304s and 64 KiB files, and 2.5x on mixed traffic.

## Measurements

`scripts/benchmark WORKLOAD`, one worker per node. Cells are the median (range) of per-round ratios to nginx.

| Workload | Quiet machine, before the TLS tuning | Load average 50 to 115 |
|---|---|---|
| 4 KiB and 304 | 3.99 | 1.93 (1.63-2.08); 1.86 (1.60-2.36) |
| The same with 3 origins | | 1.05 (0.57-2.17); 0.67 (0.51-1.26) |
| 64 KiB | 3.25 | 2.94 (2.56-3.52) |
| Mixed | 1.66 | 2.02 (1.70-2.23) |

## Three origins

One edge's 20,000 to 45,000 requests a second leave each of three origins mostly idle, so few requests share a barrier.
The consensus threads take 31% of the CPU, and the kernel 38% in all, led by context switches and wake-ups.

Starting at most one barrier per millisecond on a busy worker (`experiments/small-requests/paced-barriers.patch`) gave
1.03 (0.68-1.27) with three origins and 1.02 (0.87-1.10) with one. It adds latency and showed no gain, so it was not kept.
On that machine requests probably arrived in bursts over 1 ms apart already; it deserves a run on a quiet one.

## Mixed traffic

Half of the bytes use each MAC, so unshared tagging is limited to 3.4 GB/s. The origin tags 1.13 to 1.21 bytes per byte
delivered, because of aborts and of lookahead for slow clients, and a tenth of the 440 kB downloads need a handshake. That
puts the limit near 2.3 GB per CPU-second, about 2.5x nginx with no other cost at all. The measured 1.5 GB is about half
HMAC and 8% kernel; the rest is handshakes and per-request work. At 840 requests a second, waiting 1 ms would not fill a
16-lane batch, so no such delay was built.
