# The edge on real traffic

## Problem

On the benchmark of the deployed shape, release 0.1's edges reached 1.1, 0.66 and 0.36 times nginx's bytes per CPU-second on packages, small files
and the long tail, and 0.4, 0.44 and 0.15 cold. Profiles of that build:

| Share of the edges' time | Packages, cold | Long tail, cold | Small files, warm |
|---|---|---|---|
| Zeroing new pages | 61% | 42% | 0 |
| Context switches and wake-ups | 6% | 10% | 27% |
| On the control threads (fill, accept) | 74% | 80% | 31% |

In these virtual machines a page's first use is also a fault at the host, so the first server of a run pays more than later ones. In the first
comparison below that doubled even the origin's figure, with no change to the origin. The second touched 72 GB before it began.

## Changes

Edge GB per CPU-second, one run per cell, on 8 CPUs of an idle Zen 3 guest: `splitkey-load bench-deployed --scale 0.5 --duration 3s`, without LTO. Each row adds to the previous one.

Near saturation, with fresh memory (so the first row is too low):

| Build | Packages, cold | warm | Long tail, cold | warm |
|---|---|---|---|---|
| Before | 0.22 | 0.94 | 0.052 | 0.097 |
| Stored chunks leave memory until they are popular | 0.42 | 0.83 | 0.107 | 0.257 |
| Packs, misses from the index, open files, no task per finished load | 0.50 | 0.89 | 0.126 | 0.239 |
| nginx as a cache | 0.33 | 0.62 | 0.104 | 0.172 |

At 30% of capacity, with touched memory:

| Build | Long tail, cold | warm | Small files, cold | warm |
|---|---|---|---|---|
| The last build above | 0.084 | 0.157 | 0.0175 | 0.0254 |
| A worker accepts, with `TCP_DEFER_ACCEPT`; one fill thread per two workers | 0.099 | 0.253 | 0.0212 | 0.0326 |
| `relay.batch_delay=300us` instead of 0 | | | 0.0178 | 0.0281 |
| `relay.batch_delay=1ms` instead of 0 | 0.091 | 0.224 | 0.0214 | 0.0370 |
| nginx as a cache | 0.141 | 0.222 | 0.0203 | 0.0230 |
| nginx with the files | 0.321 | 0.333 | 0.0278 | 0.0298 |

The two changes of the second row were not timed apart. Presumably small files gain from the first, and the long tail from the second.

### Memory

| Option | Verdict |
|---|---|
| Preallocate the memory tier | Moves the cost to the start, and takes a quarter of the machine from the page cache at once |
| A pool of buffers | Nothing to recycle until the tier is full. After that the allocator already does it |
| `MIMALLOC_PURGE_DELAY=-1` | No gain that the order of the runs does not explain |
| `O_DIRECT` writes, with memory as the only copy | Every second read of the long tail would wait for the disk |
| A chunk leaves with its last reader until its eighth read (chosen for small segments; see below) | Each filled byte takes one new page, in the page cache, as with nginx. Warm packages lose up to 10% to reads from the page cache |

Eight is where the reads from the page cache have cost about as much as a new page does here. On hardware without host faults the best value is nearer two.

Writing a segment with one `writev` was a mistake: ext4 then takes a 2 MiB folio, and zeroing those was 23% of a cold edge against 8% with one write per chunk.

### A regression on warm packages

The rule first applied to every chunk, on the strength of the first table. On Zen 5 with the full corpus it doubled cold packages (1.8 to 2.0 times release 0.1, which ran first),
but **warm packages fell to 0.5 to 0.6 times**, saturated too. The pages were not saved, only taken later: most bulk bytes do reach their eighth read. Thresholds side by side on Zen 3, one run each:

| Reads until a chunk stays | 1 | 2 | 3 | 8 |
|---|---|---|---|---|
| Cold | 0.157 | 0.162 | 0.176 | 0.190 |
| Warm, 80% | 0.61 | 0.49 | 0.47 | 0.47 |
| Saturated | 0.84 | 0.88 | 0.76 | 0.70 |

Chunks of bulk segments now stay from their first read again. Warm packages are 1.03 to 1.34 times release 0.1 on Zen 5, and 0.95 to 1.14 on Zen 3. The cold gain on packages is gone
(0.73 to 0.81 times when this build runs first, 1.23 side by side), and the warm long tail fell from 0.36 to 0.25 times nginx, in a build without LTO. A threshold that followed the
price of a new page might have both.

### Packs

On a busy machine, with the memory change in both builds, packs and misses from the index took the cold long tail from 0.048 to 0.083.

Packs are charged to the same eviction index as files, but the index only decides how many there are. Had it chosen which, hits would have kept every pack
that holds one popular file, and without hits the first packs would have stayed in its hot queue for ever.

### Waking at intervals

`relay.batch_delay` is interrupt moderation for a worker, and also fills the CBC kernel's lanes across connections, which at light load have one or two records.
At 1 ms it gained 13% on warm small files, and nothing elsewhere: at 30% load a worker sees only one to three events per millisecond, and the timer is a wake-up too.
It can add 2 ms to each round trip, so it is off by default.

It was suspected of duplicating the origin's `input_interval`, and measured alone with that in effect: `splitkey-load bench-deployed small-files --scale 0.05 --duration 4s
--unpinned --phases warm-80 --capacity 4000 --edge-set relay.batch_delay=…`, in five alternating pairs on an overloaded machine and with the optimized development build.
It gained 15 to 38% in each pair, so it stays.

| `relay.batch_delay` | Edge GB per CPU-second |
|---|---|
| 0 | 0.058, 0.063, 0.069, 0.077, 0.073 |
| 1 ms | 0.078, 0.072, 0.088, 0.099, 0.101 |

## What is left

| Traffic | Where the time goes |
|---|---|
| Small files, warm | The kernel has 64%, and context switches and wake-ups alone 28%. Each of a connection's round trips wakes the edge twice, where nginx wakes once. Encryption is 2% |
| Long tail, cold | A miss crosses up to three links and is stored after each, against one for an nginx cache, whose upstream's work is not counted. TLS, BLAKE3 and copies are 22%, HTTP/2 and tokio 10% |
| Packages, warm | The worker's system calls 35%, CBC 22% without VAES, and fill of the files that each phase requests for the first time 30% |
| Eight cores | 4.7 times one on Zen 3. The origin and clients use 20 more of the 32 CPUs, and the edge's yield per CPU-second falls from 2.24 to 1.41 GB. The cause was not profiled again (edge-socket-writes.md) |

Not built:

- **io_uring.** `do_syscall_64` itself is under 1%, and at 30% load a turn has one event, so there is nothing to submit together. The product variant for
  socket writes gained nothing at saturation either (edge-threading-and-io.md). For reads from the device it would save two of four wake-ups; no profile here had such reads.
- **Packing light load onto fewer workers.** Each event is a wake-up whichever worker has it, and a connection never moves, so a burst of fast clients would share one core.
  The accepting worker only keeps a client when it is level with the others.
- **Storing a segment only at its owners** until a second request. It would save up to half of the cold writes, and cost a second transfer of about the same price.
