# Tagging content that is not in memory

## Problem
`uncached-files` reached 1.45x nginx with HMAC-SHA1, against a target of 1.7x. Profile: reading from the page cache 30%
(a third of it tmpfs page lookups), BLAKE3 23% and its proofs 3%, HMAC 25%, zeroing 2%, the worker 9%. Bulk threads also
read synchronously, so cached blobs waited for the disk.

## Reading, verifying and tagging
`experiments/verified-loading` does only these three steps, on one Zen 5 core. Whole-file runs drifted by 40%, so the
variants alternate every 32 MiB. GB per CPU-second, median of 80; the quartiles are within 13%.

| Variant | tmpfs | ext4, page cache | ext4, cold (virtual disk) |
|---|---|---|---|
| A new buffer for each window, kept for a while (before) | 2.54 | 2.51 | 2.05 |
| **One reused buffer** | **2.84** | **2.82** | **2.34** |
| + read and hash 64 KiB at a time | 2.75 | 2.71 | |
| + hash 256 KiB as one subtree | 2.84 | 2.83 | |
| + copy from a persistent mapping | 3.28 | 2.85 | |
| + copy from a mapping of each window | 2.20 | 2.20 | |
| + `O_DIRECT` | 2.80 | 2.27 | 2.28 |

- The earlier guess that a buffer pool could gain only the 2% of zeroing was wrong: a reused buffer also stays in L2.
- A window already fits in L2, so smaller pieces only add system calls.
- A persistent mapping helps only on tmpfs, whose pages are small, and turns a disk error into `SIGBUS`.
- `O_DIRECT` saved no CPU in this guest, and without read-ahead it delivered 1.3 GB/s instead of 1.9.
- A cheaper keyed checksum for reloaded windows was rejected, because only bytes verified against the blob's hash may be tagged.

## Decision
Once the cache is full, a window that a single download misses goes to the thread's reused buffer and is not inserted.
A table of key hashes remembers it, and a second miss inserts it, so popular content still enters the cache. The thread
also keeps the verified proof of its current segment, instead of rebuilding one for each window.

With real clients, these two changes and the shared wake-ups of [tag-scheduler.md](tag-scheduler.md) gave 1.35x
(1.32-1.37) in 4 alternating rounds; they were not measured separately there. A later series of 5, which also had the faster
SHA-1 kernel, gave only 1.19x (1.17-1.32), and 1.17x (1.08-1.33) with HMAC-SHA256. The machine was shared.

## A slow disk
A sweep that reaches an uncached window moves to a second queue with its own threads. Handing single tasks to the loader
threads was rejected: their queue has no priorities or fairness, and bounding it would block the bulk threads again.
Prefetching on one thread and tagging on another would lose L2.

One worker, 40 `tag-load` clients of about 25 MB/s on a cached image, beside 32 unlimited clients on 32 images. Three runs each.

| Cached image's GB/s; longest stall | One queue | Two queues |
|---|---|---|
| Alone (one run; the rates are random) | 0.88; 4 ms | 0.75; 3 ms |
| Page cache dropped every 100 ms | 0.65-0.78; 267-364 ms | 0.81-0.89; 3-5 ms |
| The same, and 5 ms added to each read | 0.12-0.14; 1,755-1,899 ms | 0.75-0.84; 4-5 ms |

A link whose disk sweeps are overdue still refuses all new long responses, cached ones included.

## The first write to new memory

Zeroing pages took 2% of one cold run and 41 to 46% of others. The difference is whether the guest had used those pages
before: the first write to one faults in the host too, and then costs about nine times as much as reading and verifying the
same bytes from the page cache. So we tried to touch less memory, by inserting a window only at its fourth miss. Ratios to
nginx on 8-core Zen 5 machines; each row is one machine, with one or two alternating runs:

| Traffic | **First miss** | Fourth miss | Never |
|---|---|---|---|
| Long tail, cold | 0.28, 0.40 | 0.38, 0.44 | |
| Long tail, warm | 0.56, 0.80 | 0.42, 0.59 | |
| Long tail, cold | | 0.44, 0.44 | 0.44, 0.46 |
| Long tail, warm | | 0.48, 0.55 | 0.48, 0.68 |
| Packages, cold | 0.89 | 0.69 | |
| Packages, warm at 80% | 1.56 | 1.15 | |

It only moved the first write into the warm phases, and added three reads. It was reverted; commit a8f5a6b has it.

Preallocating the cache would move that cost to the start of the process, 8 GiB of it by default, for every origin of
`splitkey dev` and of each test. A deployed origin pays it once in its life either way, so it was not built.

## Nonblocking reads on a congested disk

A worker's `preadv2(RWF_NOWAIT)` that misses the page cache still submits the read, and a worker can then [block](origin-outliers.md), probably on the device's full queue.
`experiments/slow-origins/suspend-nonblocking-reads.patch` makes no such read for 1 s after any read has taken 50 ms. `scenario.py slow-disk --rate 4000 --origins 3`, two alternating runs on a busy machine:

| | Connections cut | p99 of the fault's worst second |
|---|---|---|
| **Without it** | 140, 204 | 3.5 s, 2.3 s |
| With it | 0, 0 | 14.5 s, 14.2 s |

So those reads are the cause. But the accidental silence also makes edges close the connections, and with the patch their requests wait in the disk's queue instead. It was not kept:
it needs a deadline on that wait. [Disk deadlines](disk-deadlines.md) replace it.
