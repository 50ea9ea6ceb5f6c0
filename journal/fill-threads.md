# One fill thread, and chunks that are not copied

## Problem

Cold edges gave 0.58 to 0.90 times plain nginx's bytes per CPU-second. On the cold long tail the fill threads took 200 µs per request and slept 2.4 times per hop.
Hashes, ciphers and copies were only a quarter of that. The rest was wake-ups, and hundreds of short functions on a thread whose caches were cold.

A hop passes through five tasks, and tokio wakes a second thread whenever two are ready or one arrives from a relay worker. With one fill thread (`relay.workers = 2`)
the same build had 35% fewer context switches, but a large edge's fill would then be limited to one core.

## Options

| Option | Verdict |
|---|---|
| Block tokio's spare threads in a task or a park hook while load is light | Rejected from tokio's source. In a hook the thread still counts as searching, so no other is woken. In a task it can hold another task in its LIFO slot, which cannot be stolen |
| One single-threaded runtime per group of peers | Not built. A request that an owner passes on would change threads twice, and one busy peer has one core |
| Move connections between a single-threaded and a multi-threaded runtime | Not built. Sockets must be registered again, and the mode needs hysteresis |
| Fill on the relay worker | Not built. It would save two of a hop's five wake-ups, but tokio exposes neither its epoll descriptor nor its next deadline, and a burst would share one core with its clients |
| **A queue of tasks that is one task to tokio** (`TaskQueue`) | Chosen. It starts a helper on another thread after each millisecond in which it has not emptied. Other threads wake it through an eventfd, which wakes only the thread that polls |

A pipeline's misses need no request of their own kind. The relay worker signals the queue once per batch of link input (`WakeBatch`), the queue runs tasks in order, and so their requests
share one write. The fill thread likewise wakes a worker once per time slice.

`O_DIRECT` needs aligned memory, so the writer copied every byte, and read it once more for its checksum, 25 ms after it had left the CPU's cache. The guess was that blocks of 256 KiB are aligned anyway.
mimalloc staggers them by 128 bytes on purpose, and its aligned allocation takes 320 KiB. Full chunks therefore come from a pool of their own (`ChunkBuffer`), and the checksum follows BLAKE3 at once.
The stored bytes are the same.

## Result

Edge CPU µs per request in `bench-deployed TRAFFIC --phases cold-medium`, at `--scale` 0.5 (long tail, five rounds) or 0.4 (three rounds). One build with link-time optimization and a switch for each change,
alternating, on 10 or 11 CPUs of an idle Zen 3 guest. Median (range); rounds differ in their plans, which is most of the ranges of the last two columns.

| Build | Long tail | Its fill threads; their switches per second | Packages | Images |
|---|---|---|---|---|
| Before | 347 (331-417) | 183; 6,300 | 812 (786-903) | 932 (638-1,146) |
| **All changes** | 312 (302-323) | 148; 3,800 | 737 (664-887) | 778 (610-1,100) |
| Without the queue | 345 (324-354) | 173; 6,400 | 771 (677-805) | 808 (610-1,090) |
| Without the worker's batch | 327 (292-332) | 156; 3,900 | | |
| Without the fill thread's batch | 339 (302-357) | 160; 3,800 | | |
| Without aligned chunks and early checksums | 324 (309-359) | 160; 3,800 | 780 (767-819) | 816 (627-1,132) |
| Without a yield that lets more responses share a write (removed) | 315 (310-349) | 151; 3,900 | | |
| Without encrypting out of place, after a `memset` instead of a copy (removed) | | | 717 (673-769) | 781 (610-1,043) |

Only the whole, and the queue, lie outside each other's ranges on the long tail. With `cache.memory_size = "64MiB"`, so that buffers are recycled, cold images took 799 (639-818) against 885 (728-894),
and disk hits 380 (359-395) against 426 (401-432), on a shared Zen 5 machine without link-time optimization.

## First use of pages

The memory tier grows until it is full, and only then recycles. Where the host backs a guest's memory lazily, zeroing new pages was 34 to 41% of a cold edge's samples, and 32% in a fleet of 300.
Keeping fewer chunks was tried twice (edge-efficiency.md, fill-transport.md), and a prefetched image belongs in memory anyway. So the cost can only move: `cache.preallocate_memory` pays it at the start.
It is off by default, because the edge then takes a quarter of the machine at once. Cold images, edge µs per request, three pairs:

| Machine | Off | On |
|---|---|---|
| Shared Zen 5 guest, lazily backed, development build | 721, 914, 539 | 533, 681, 477 |
| Zen 3 guest whose memory had been touched: lowest, median and highest | 743, 886, 1,644 | 739, 859, 1,583 |

Chunks under 256 KiB are on the heap, and gain nothing.

## The roofline

Cold images on Zen 5, one profiled run without link-time optimization. Edges delivered 1.55 GB, received 1.07 GB and sent 0.77 GB of that to each other. nginx took 2.1 CPU-seconds, and edges 4.3.

| Work | Part of nginx's time | Could it go? |
|---|---|---|
| Serving clients | 0.89 | See below |
| New pages | 0.14 | Once the tier is full, or preallocated |
| Sending to peers | 0.12 | Only with the hops that make origins send one copy |
| BLAKE3 | 0.09 | No |
| AEGIS, both ends | 0.09 | Yes, if the network may see what clients download |
| Receiving | 0.06 | No |
| Checksum and disk write | 0.06 | No |
| Tasks, allocation, wake-ups, control | about 0.55 | In part; link-time optimization removes some |

A filled byte is now received once, decrypted in place, hashed once, checksummed in the CPU's cache and written without a copy. The rows that cannot go add 0.33 of nginx's time.
So **cold images reach 1.0 only if serving them takes under 0.67 and all overhead is gone**; with warm edges at 1.55 times nginx, that leaves nothing. Plain nginx reads each byte from a page cache that someone else has filled.

On the cold long tail, edges receive 0.93 bytes per delivered byte, of which 0.19 only pass through an owner. With link-time optimization on Zen 3, hashes, ciphers, copies and new pages are 43% of their time,
which is about two thirds of nginx's whole time.

| Considered | Why not |
|---|---|
| No encryption between peers | 4% of a cold edge on Zen 5 and 5% on Zen 3. Content is verified anyway, but requests and content show what clients download, and not all content is public |
| HTTP/2 | Fill has not used it since [frames](fill-transport.md) |
| Asking a holder in another region directly, and skipping the owner | Tried in fill-transport.md. It moves the transfer into the warm phase |

## Warm edges

Nothing was changed, because the profiles (Zen 5, light load) show no large part that belongs to the edge:

| Traffic | Share of the samples |
|---|---|
| Packages | CBC 21%; allocating, zeroing and copying into socket pages 18%; TCP with the receiver's side 13%; **arming and taking BBR's pacing timers about 22%**; sleeping and link writes 7% |
| Small files | Sending 38%, of which 16 wake the receiver; receiving 6%; `epoll_wait` 7%; `accept`, `epoll_ctl` and `close` together 5%; CBC 2% |

- nginx writes 16 KiB at a time and seldom gets ahead of the pacing rate. With CUBIC for both, in a network namespace, packages at medium load gave 1.66 (1.28-1.76) times nginx against 1.47 (1.28-1.62), on a shared machine.
  Choosing CUBIC for clients within 1 ms would improve the benchmark and almost no real download, so the edge does not.
- A session of two small requests wakes the edge 8.9 times, and TLS 1.2 with a relay needs 9. nginx has 4.5. Only a cheaper wake-up can help there.
- `MSG_ZEROCOPY` could save the socket pages, but loopback copies such data. It needs two machines with real network cards.
