# The edge's cold path: one scheduler, packs for everything, holders

## Problem

In release 0.2 six limiters governed one fill, and they conflicted: five first read-ahead windows reached a fixed limit of 40 fills, and one slow peer could
hold all 48 permits of its step. A scan emptied the hot set of the disk. At 300 cold edges, p99.9 of small packages was 3.1 s. Edges that lacked CPU took
two or three copies from the origins.

## Scheduler

One queue, ordered by next hop, priority and arrival, with a byte budget per hop. It replaces the busy counts, the step semaphores, and the verification and disk permits.
Two bounds stay because they protect memory rather than schedule: the read-ahead budget, and the serving edge's enforcement of the hop budget.

| Option | Verdict |
|---|---|
| One budget per node | Deadlocks: two gateways can each spend it waiting for the other. The step is part of the hop |
| Hedges go through the queue | Not built. With 40 gateways a hop has three or four fills, so the sender's congestion is invisible in it |
| The chunk as the only fill unit | Not built. Eight times the HTTP/2 requests, whose fixed cost dominates (below), and release 0.2 could not answer them. A one-byte range would cost 256 KiB. Segments and excerpts stay |
| A fill holds its budget until it is on disk | Only for prefetch. A slow disk would otherwise stall clients; writes are dropped instead |
| Read-ahead from the age of each request | Rejected on paper: the feedback is one lead time late, so the window doubles and then falls to zero. It now doubles when the reader waits, and needs no rate |

## Disk

The scan's damage had two causes. Packs were evicted oldest first, with one hit bit per cycle. And the pooled partition squeezed the local one to 20%, pushing hot segments into its cold queue.
Punching holes makes a pack only a way to save inodes, so one S3-FIFO policy covers all sizes and nothing is rewritten. A hot quarter now has 100% hits after a scan of three times the disk,
against 0 to 38% (`hot_quarter_of_the_disk_survives_a_scan_of_three_times_the_disk`). Costs: a start reads one table per 128 MiB before bulk segments are served, and a read of an
uncached page can wait for a punch in the same pack. Neither was timed, nor was fragmentation after months.

The code did not shrink: 3,750 lines without tests and comments, against 3,556, now with takedowns, pushed blobs and holders.

## Handing a pushed blob over

| Option | Verdict |
|---|---|
| Send it to its owner at once | Two hops and two disks again, for a file that may never be requested twice. Kept only for holders far from an origin |
| Announce it to its owners | At a 20 ms batch interval, about one request per two pushes; longer intervals delay simultaneous clients |
| The origin redirects the owner to the holder | Built first. **No gain** on the cold long tail (0.135 against 0.136 GB per CPU-second, one run on a busy machine): half of the missed bytes are second requests, which now took 2.8 requests. Kept as the fallback |
| The origin names the holder with the tags (chosen) | 1.4 requests |

## Frames against HTTP/2

`experiments/fill-scheduler/frames.patch` has two switches. `FILL_FRAMES` replaces HTTP/2 between edges by length-prefixed frames, without flow control, cancellation or limits,
so it is an upper bound. `FILL_ON_RELAY_THREAD` runs fill on the only relay thread, through a nested epoll instance. `LATE_RETENTION` keeps bulk chunks in memory only from their eighth read.

Edge bytes per CPU-second as a ratio to nginx caches. `splitkey-load bench-deployed --scale 0.5 --duration 3s --dedicated`, on an idle 32-core EPYC guest, three runs in random order:

| Build | Long tail, cold | Its p99, to the caches' | Long tail, warm | Packages, cold | Packages, saturated |
|---|---|---|---|---|---|
| Release 0.2 | 0.68, 0.77, 0.64 | 2.35, 2.06, 1.96 | 1.45, 1.71, 1.46 | 0.79, 0.74, 0.85 | 1.70, 1.78, 1.95 |
| **Shipped**, with pushes | 0.89, 1.12, 0.82 | 0.98, 0.69, 0.97 | 1.39, 1.72, 1.21 | 0.74, 0.70, 0.91 | 1.68, 1.74, 1.69 |
| On the relay thread | 0.93, 1.02, 0.89 | 0.83, 0.82, 0.96 | 1.29, 1.46, 1.27 | | |
| Frames | 1.07, 1.21, 1.03 | 0.81, 0.69, 0.89 | 1.41, 1.73, 1.36 | 0.83, 0.75, 0.88 | 1.65, 1.75, 1.93 |
| Both | 1.05, 1.28, 1.05 | 0.76, 0.70, 0.80 | 1.39, 1.81, 1.42 | | |
| Late retention | | | | 0.72, 0.75, 0.82 | 1.49, 1.71, 1.83 |

- The guess was that the thread hops were the cost. Removing them gains nothing.
- Frames gain 8 to 26% on the cold long tail and up to 12% on cold packages. They are the faster design, and were not shipped: origins and edges of release 0.2 need HTTP/2 anyway,
  and a second transport needs its own limits, flow control and revocation for untrusted peers. They were shipped later (fill-transport.md).
- The scheduler, the packs and a 64 KiB read buffer under rustls were not timed apart, and together gain no CPU on packages. A large file still crosses 2.15 links and disks, against one for an nginx cache,
  so parity per hop gives about 0.8. Warm figures are 0 to 17% lower than release 0.2's; the builds also differ in the relay, and the cause was not isolated.

## The cold tail at 300 edges

The set-up of docs/wide-area.md, one run per row, in this order, with the same origins. Early rows also paid for the machines' first use of memory.

| Edges; owners of the 4 GB image | Packages under 1 MB: p99, p99.9, ms | Longest image stall | Hedges | Dropped packets |
|---|---|---|---|---|
| New; 40 gateways | 1,112; 4,018 | 9.7 s | 2,377 | 38,000 |
| The same, under a profiler | 1,554; 5,359 | 11.4 s | 3,610 | 100,000 |
| Release 0.2; 40 gateways | 1,654; 4,832 | 8.2 s | 1,475 | 31,000 |
| **New; all edges** | 489; 774 | 1.2 s | 79 | 0 |
| New; a third of the edges | 499; 1,574 | 2.4 s | 241 | 0 |

The wrong guess, from the source, was that packages of 256 KiB to 1 MiB shared permits and connections with images. They did, but separating them changed nothing.
The gateways' 8 machines sent 72 GB to other regions in 40 s. A profiled one was 1% idle, with 13 to 20 runnable threads, so everything through it waited.

The measured rule gave all edges every file over 512 MiB. The shipped one gives them everything beyond a file's first 256 MiB, so that a download starts on open connections; it was not run at this size.
Its cost is that the first download of an image in a region meets new connections from there on, which an MTU of 60,000 understates.

## Edges that lack CPU

`experiments/fill-scheduler/starve-edges` puts all or a third of 24 cold edges on one contended CPU. Copies that left the origins, in concurrent pairs on a busy machine, so compare only within a row:

| Pair | All edges starved | A third |
|---|---|---|
| Release 0.2, then the scheduler with pushes | 1.82 to 1.09; 2.86 to 1.73; 2.41 to 1.32 | 1.12 to 1.09; 1.71 to 1.13; 2.00 to 1.20 |
| That build, then a 20 s deadline after a timer was 80 ms late | 3.11 to 1.19; 2.16 to 1.03 | 1.92 to 1.47; 1.60 to 1.10 |

Late timers already lengthened the deadline, but only to 8 s, which such fills exceed. The longer one also finished sooner or as soon. A paused peer still fails HTTP/2's keep-alive after 7 s.
What remains is edges with enough CPU bypassing starved owners, which they cannot tell from faulty ones, and probably keep-alive failures.
