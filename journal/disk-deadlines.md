# Deadlines for an origin's disk reads

## Problem

With a slow or hanging disk, an origin's relay thread fell silent and edges cut its connections ([H243](bugs/h243-slow-disk-stalls-relay.md)). `preadv2(RWF_NOWAIT)`
submits the read of a missing page, and that waits while the device's queue is full. Suspending those reads only moved the wait: lookups, loaders and bulk
threads had no deadline, and requests waited 14 s ([verified loading](verified-loading.md#nonblocking-reads-on-a-congested-disk)).

## Keeping the relay thread off the disk

| Option | Verdict |
|---|---|
| Suspend nonblocking reads after a slow one | Too late for a hang: at 4,000 requests a second the queue fills before any read has been slow |
| Bound the reads that the relay thread has submitted | Other threads and writes fill the queue too |
| `io_uring` or AIO with `O_DIRECT` | Not built. It would save the page cache's copy, but loses its hits, and containers often forbid `io_uring` |
| **Ask `cachestat` first, and let a blocking thread submit the misses** | One more system call for each read, and one wake-up for each batch of misses. The worker still [retries](push.md) at its next input interval |

A cached page can carry the kernel's read-ahead mark, so the check covers the next 2 MiB of the blob too. That is exact for pushed and packed blobs. Inside a larger
blob, a read-ahead window beyond those 2 MiB can still be submitted. Kernels before 6.5 lack `cachestat` and read as before.

## Deadlines

A blocked read cannot be interrupted.

| Option | Verdict |
|---|---|
| Hand each read to an I/O thread and wait with a timeout | Two more wake-ups for each read, and the content leaves the reader's L2 cache |
| Refuse the request | The client sees it, and a response that has started cannot be refused |
| **The reading thread deposits its task, and a timer diverts it to the peers after 150 ms** | Two allocations and a few locks for each read. One mechanism serves lookups, loaders, bulk threads and fill, and reuses [remote reads](remote-reads.md) |

- While a late read is pending, the disk is *stalled* and further tasks are diverted at once. That bounds the blocked threads. A blocked tagging thread is replaced, and ends when its read returns.
- A diverted lookup assumes that the blob is present, since a majority has it.
- A fill of a blob that no response here has pinned gets 503, so the edge asks another origin.
- When all disks are busy, diverting would only add work. So a stalled peer refuses a diverted read, the task returns to the local disk, and the deadline is 2 s for the next 10 s.
- A sole origin, and one whose content is in a bucket, diverts nothing.

Edges leave the origin as before, by [its probe](origin-outliers.md).

## Results

Development profile (optimized), on 10 cores of a busy machine. `scenario.py slow-disk hanging-disk --rate 4000 --origins 3`, one run each:

| | Failed requests | p99 of the worst second, ms (3 without the fault) |
|---|---|---|
| 200 ms for each read: before; after | 50; 0 | 2,063; 31 |
| Hanging: before; after | 212; 0 | 1,824; 47 |

Origin CPU time for each request of `bench-deployed long-tail --phases cold-medium`, in microseconds, alternating. The edges' code is the same in both builds, and their time
moved with the origins' from run to run.

| | Before | After | Origins over edges: before; after |
|---|---|---|---|
| Three rounds | 243 (243-263) | 335 (268-344) | 0.61-0.66; 0.61-0.66 |
| Five rounds, of which two were disturbed | 237 (230-1,167) | 260 (216-791) | 0.66-0.68; 0.63-0.69 in the other three |
| Four rounds, with the blobs evicted from the page cache at the phase's start | 310 (294-321) | 292 (261-330) | 0.80-0.86; 0.76-0.85 |

So the cost is unchanged within a noise of about 10%. `large-corpus` with dropped inode caches, where the retry had gained a quarter, needs an idle machine and was not run.

## Edges

An edge's relay threads make the same check, up to the end of the segment ([H390](bugs/h390-hanging-edge-disk-holds-requests.md)). A loop of the two system calls on a cached file of 1 GiB on ext4 took, in microseconds of CPU time for each read (three rounds, busy machine):

| Read | `preadv2` | With `cachestat` |
|---|---|---|
| 8 KiB | 3.3, 3.2, 3.6 | 3.4, 3.2, 3.2 |
| 60 KiB | 21.8, 20.0, 19.4 | 20.1, 21.8, 20.8 |
| 256 KiB of a segment | 33.6, 34.0, 33.9 | 34.3, 34.3, 34.5 |

`FADV_RANDOM`, as on an origin's packs, would remove the read-ahead marks too. It was not taken, because edges' packs hold large files, whose cold reads gain from read-ahead.

## What remains

- On an edge, a cached page's read-ahead mark can still submit a read of the following records.
- If the stalled origin lacks a blob and all origins that have it are stalled too, the read fails instead of waiting.
- The catalog's and the logs' disk is not covered here.
