# Fill as frames, and one copy in memory

## Problem

At commit 641a6ea cold edges served 0.86 times the bytes per CPU-second of nginx caches, against a target of 1.5. On the cold long tail the fill threads had 61% of the time.
HTTP/2, hyper and axum were 8.6%, and tokio, rustls, copies and allocation 13%. At a fifth of capacity a thread sleeps between requests, so code costs mostly its cache misses.

Figures are edge bytes per CPU-second as a ratio to nginx caches, from `splitkey-load bench-deployed --dedicated --duration 2s` at `--scale` 0.4 (long tail) or 0.3 (packages), without LTO,
on idle 32-core Zen 3 guests unless stated. The switches are in `experiments/fill-transport`.

## Transport

| Option | Verdict |
|---|---|
| A pool of connections with one request each, as nginx has | Needs no flow control or cancellation, but a burst opens connections across the wide area. Not built |
| Frames inside one HTTP/2 stream | Keeps the copies and the hand-offs between tasks. Not built |
| Plain TCP, since content is verified anyway | Would show the network what clients download. Only timed, as a bound |
| **Multiplexed frames, each sealed whole** | Chosen. A chunk is read into the buffer that the cache keeps, and decrypted there |

- An earlier prototype was held back for lack of flow control. None is needed: the requester has budgeted every byte that it asked for, so it always reads.
- Requests stay in TLS records. Raw frames after the client's Finished could be swallowed by the server's rustls, and waiting for the server would add a round trip.
- Responses are tasks, not futures that the connection polls. A peer that stopped reading could otherwise freeze one inside the origin's uplink queue.
- Origins serve frames too, so HTTP/2 is one adapter for release 0.2.
- Two faults were found before release. A blob size of 2^64 - 1 overflowed the response's length. A request for 0 bytes of padding looped without yielding, which a second reader saw.

With AES-GCM, on a busy Zen 5 under a profiler, two runs each: the cold long tail rose from 0.71 and 0.74 to 0.79 and 0.84, and cold packages from 0.53 and 0.55 to 0.61 and 0.67.

## Memory and disk

Writes to the page cache were then 11 to 13% of a cold edge on Zen 5. Small chunks left the memory tier after their write, so each later hit paid a read and a checksum.

| Three runs | Long tail, cold | Long tail, warm | Packages, cold | Packages, saturated |
|---|---|---|---|---|
| Frames | 1.21, 1.12, 1.07 | 1.46, 1.37, 1.39 | 0.90, 0.85, 0.81 | 1.85, 1.78, 1.87 |
| Every chunk stays in memory | 1.21, 1.05, 1.14 | 1.48, 1.41, 1.56 | 0.85, 0.87, 0.91 | 1.78, 1.76, 1.84 |
| **That, with `O_DIRECT`** | 1.21, 1.16, 1.15 | 1.56, 1.57, 1.58 | 0.88, 0.88, 0.88 | 1.82, 1.85, 1.72 |
| That, with CUBIC | 1.19, 1.08, 1.12 | 1.53, 1.37, 1.49 | 0.93, 0.98, 0.94 | 1.86, 1.88, 1.85 |
| `O_DIRECT`, and asking a holder in another region directly | 1.34, 1.24, 1.27 | 1.50, 1.43, 1.43 | | |

This reverses edge-efficiency.md, and deletes its read counts. That design suited guests that return free memory to their host, where a growing heap costs 1 to 3 s per GB.
There the long tail now pays that until the tier is full. Other costs: a killed process loses its queued writes, which the page cache used to keep; a slow disk drops writes sooner; and the
first read after an eviction from memory waits for the disk.

Skipping the regional owner only moves its transfer into the warm phase, and lets a segment enter a region twice. It was not kept.

## Cipher, and the bound

AWS-LC's AES-GCM used 128-bit instructions on Zen 3, and was 19% of cold packages. With AVX-512 it was 5%.

| Three runs, on another guest | Long tail, cold | Packages, cold |
|---|---|---|
| AES-128-GCM | 1.17, 1.28, 1.39 | 1.00, 0.96, 0.90 |
| **AEGIS-128L** | 1.33, 1.40, 1.46 | 1.12, 1.05, 1.08 |
| AES-GCM with CUBIC | | 1.01, 0.91, 0.93 |
| AES-GCM, nothing written to disk | | 1.12, 1.01, 1.03 |
| No encryption, no disk, CUBIC | 1.44, 1.47, 1.61 | 1.30, 1.27, 1.30 |

AEGIS costs one more library, and is not a FIPS cipher. CUBIC's gain in the first table did not repeat.

**Cold packages miss 1.5 even without encryption or a disk.** With AES-GCM their time was: socket writes 27%, GCM 19%, BLAKE3 11%, CBC 11%, socket reads 7%, the disk's copy, checksum and write 7%, new pages 5%.
All of that is per byte. A file that one client wants is received by 2.2 edges on average, against one nginx cache, whose upstream's sending is not counted. Those hops are what makes the origins send
one copy instead of one per edge. What could remove them is owners that keep only a pointer to the edge that has a segment; that adds a round trip to each miss, and was not built.

## No measurable gain

On an idle Zen 5 guest that returns memory, where the first build of each run was the slowest whatever it was. Median (range) of three:

| | Long tail, cold | Packages, cold |
|---|---|---|
| Frames, first in the order | 1.03 (0.88-1.26) | 0.71 (0.64-0.98) |
| CUBIC | 1.23 (1.10-1.33) | 0.82 (0.81-0.99) |
| `SO_RCVLOWAT` of the rest of a frame | 1.35 (1.18-1.54) | 0.84 (0.81-0.87) |
| `SCHED_BATCH` for fill threads | 1.31 (1.31-1.33) | 0.88 (0.87-0.88) |
| One output buffer per thread | 1.27 (1.19-1.40) | 0.82 (0.80-0.99) |

Only the last was kept: on the busy machine it gave 0.352 and 0.357 GB per CPU-second on cold packages, against 0.329 and 0.301.

`perf record -p` misled at first. It reprograms a timer at each context switch, which showed as 9% in `finish_task_switch`, against 1.2% when recording by CPU.
