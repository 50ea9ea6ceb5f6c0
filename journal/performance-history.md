# Earlier and repeated figures

[performance.md](../docs/performance.md) has the current figures and defines the workloads.

## Further runs of commit 780c4d24

On an idle Zen 3 guest. Release 0.4.0 ran at the same time on the other 16 CPUs, except for `unchanged`.

| Run | 780c4d24 | 0.4.0 |
|---|---|---|
| `hot-image`, as in the manual: GB per origin CPU-second; tagged per delivered byte | 1.97 (1.58-2.75); 1.81 (1.24-2.30) | 2.58 (2.53-2.68); 1.22 (1.18-1.24) |
| The same with `--warmup 170s`, one run. It has no earlier round (see below) | 2.91; 1.21 | 2.65; 1.20 |
| `bench-publish unchanged --files 500000`, the last two of five publishes. Not profiled | 1.00 and 0.95 s | 0.38 and 0.51 s |
| `bench-fleet zipf --duration 30s`, with both fleets on one disk: origin share cold; warm | 10.5%, and 2 failed requests; 1.2% | 8.0%; 1.1% |
| The same, each alone | 4.1%; 0.38% | 3.9%; 0.40% |

The hot image's loss came from the benchmark. Its rounds share their origins, and each ends by aborting every download, so the [bound on wasted tags](tag-waste.md) made the next round build its reserves
during the measurement. With 100 clients, one origin and a warm-up of 15 s, side by side on a busy machine whose load doubled during the third round:

| GB per origin CPU-second | Round 1 | Round 2 | Round 3 | Tagged per delivered byte |
|---|---|---|---|---|
| 0.4.0, which has no such bound | 1.76 | 1.94 | 0.86 | 0.61 to 0.73 |
| 0.5.0 | 2.61 | **1.14** | 0.92 | 0.72 to **2.10** |
| 0.5.0 with `tagging.max_waste_percent = 65535` | 2.29 | 2.25 | 1.21 | 0.70 to 0.83 |

The workload now sets that value. The manual's run with 5,000 clients was not repeated.

## Against the first working version

Commit 0bbc685 and commit 06b2090b with the fix of B470, both with LTO, in three rounds on an idle Zen 3 guest: `bench-deployed TRAFFIC --scale 0.5 --dedicated --duration 3s --seed 5521 --splitkey OLD --splitkey NEW`.
Cells are medians of CPU µs per request, and ratios of those medians. Cold `packages` and `images` were not run. The guest's CPUs waited for the host during the last six rows, whose ranges span up to 70%.

| Traffic and load | nginx | Origins: old, new | Gain | Edges: old, new | Gain | Session p99, ms: old, new |
|---|---|---|---|---|---|---|
| `packages`, light | 451 | 492, 379 | 1.30x | 401, 334 | 1.20x | 49, **59** |
| `packages`, heavy | 634 | 425, 309 | 1.38x | 411, 347 | 1.18x | 67, **75** |
| `images`, light | 882 | 783, 568 | 1.38x | 616, 535 | 1.15x | 8.7, 8.1 |
| `images`, heavy | 756 | 524, 417 | 1.26x | 532, 451 | 1.18x | 9.7, 9.1 |
| `small-files`, light | 367 | 630, 327 | 1.93x | 415, 261 | 1.59x | 12, 7.9 |
| `small-files`, heavy | 292 | 352, 130 | 2.71x | 298, 124 | 2.40x | 745, 57 |
| `small-files`, cold | 311 | 459, 168 | 2.73x | 521, 235 | 2.22x | 164, 32 |
| `long-tail`, light | 242 | 285, 214 | 1.33x | 187, 141 | 1.33x | 16, 13 |
| `long-tail`, heavy | 238 | 197, 142 | 1.39x | 184, 134 | 1.37x | 244, **250** |
| `long-tail`, cold | 269 | 614, 246 | 2.50x | 1142, 361 | 3.16x | 307, 91 |

## Daily traffic at commit 1239a0eb

Three rounds of commit 1239a0eb and release 0.4.0, on an idle guest with 32 CPUs of an AMD EPYC (Zen 3: family 25, model 1; AVX2):
`scripts/benchmark-deployed TRAFFIC --dedicated --duration 4s --seed 90731 --splitkey OLD --splitkey NEW`.
The guest's CPUs waited for the host for 53% of their CPU time during `packages`, whose rows are therefore the least certain, and for 4 to 10% during the others.

| Traffic and load | Origins to nginx | Target | 0.4.0 | Edges to nginx | Target | 0.4.0 |
|---|---|---|---|---|---|---|
| `packages`, light | **1.64x** (1.55-1.72) | 2x | 1.15x (0.97-1.45) | **1.72x** (1.45-1.92) | 1.9x | 1.52x (1.19-1.88) |
| `packages`, heavy | 2.31x (**1.69**-2.67) | 2x | 1.67x (1.22-1.88) | 2.05x (**1.35**-2.50) | 1.9x | 1.73x (1.30-1.98) |
| `packages`, cold | 1.26x (1.07-1.54) | 1x | 0.90x (0.83-1.13) | **0.90x** (0.79-1.06) | 1x | 0.75x (0.71-0.88) |
| `images`, light | **1.59x** (1.43-1.86) | 2.5x | 1.45x (1.19-1.57) | **1.67x** (1.35-1.68) | 2x | 1.45x (1.39-1.55) |
| `images`, heavy | **1.99x** (1.76-2.30) | 2.5x | 1.66x (1.49-1.78) | **1.42x** (1.39-1.89) | 2x | 1.59x (1.34-1.63) |
| `images`, cold | **0.92x** (0.90-1.05) | 1x | 0.76x (0.63-0.78) | **0.58x** (0.54-0.85) | 1x | 0.53x (0.48-0.65) |
| `small-files`, light | **1.11x** (1.06-1.30) | 2.5x | 0.75x (0.70-0.76) | **1.38x** (1.35-1.61) | 2x | 1.09x (1.03-1.09) |
| `small-files`, heavy | **2.14x** (2.10-2.38) | 2.5x | 1.31x (1.21-1.46) | 2.28x (2.17-2.42) | 2x | 1.43x (1.36-1.56) |
| `small-files`, cold | 1.87x (1.61-1.99) | 1x | 0.88x (0.82-0.94) | 1.43x (1.21-1.57) | 1x | 0.91x (0.83-0.95) |
| `long-tail`, light | **1.17x** (0.80-1.18) | 2x | 0.85x (0.82-0.90) | 1.59x (**1.01**-1.60) | 1.4x | 1.29x (1.29-1.39) |
| `long-tail`, heavy | **1.70x** (1.68-1.85) | 2x | 1.25x (1.24-1.26) | 1.85x (1.84-1.99) | 1.4x | 1.50x (1.49-1.55) |
| `long-tail`, cold | **0.96x** (0.94-0.97) | 1x | 0.64x (0.62-0.64) | **0.67x** (0.67-0.69) | 1x | 0.50x (0.49-0.50) |

Each further request between light and heavy load gives origins 2.5x, 2.2x, 2.5x and 2.0x, in the table's order.
Origins tag 1.10 bytes per delivered byte on `images`, at light load (1.01-1.19) and at heavy load (1.06-1.20); the target is at most 1.3.

Session times in the loopback rounds, in ms. A bold one is above 0.4.0's median, though the ranges overlap in each such case.

| Traffic and load | p50 | 0.4.0 | p99 | 0.4.0 |
|---|---|---|---|---|
| `packages`, light | **5.8** (4.9-9.2) | 5.6 (5.0-12) | **57** (53-262) | 52 (37-256) |
| `packages`, heavy | 5.4 (5.3-69) | 6.0 (5.7-54) | 68 (56-688) | 73 (67-508) |
| `packages`, cold | 5.9 (5.6-13) | 6.3 (5.7-19) | 203 (86-205) | 219 (109-512) |
| `images`, light | **4.4** (3.6-4.4) | 4.1 (4.0-4.9) | **10.4** (9.9-13) | 10.2 (7.2-18) |
| `images`, heavy | 5.0 (4.4-6.1) | 5.2 (4.7-5.7) | 11 (9.7-46) | 13 (12-42) |
| `images`, cold | 5.0 (3.9-6.0) | 5.1 (4.1-5.4) | 14 (11-28) | 19 (11-29) |
| `small-files`, light | 4.5 (4.3-4.9) | 4.7 (4.2-4.8) | 8.0 (7.7-8.6) | 14 (13-15) |
| `small-files`, heavy | 12 (12-13) | 19 (18-21) | 34 (33-49) | 40 (31-369) |
| `small-files`, cold | 8.5 (8.2-12) | 14 (13-15) | 25 (24-143) | 49 (44-50) |
| `long-tail`, light | 5.5 (5.4-5.7) | 5.8 (5.8-5.9) | 14 (12-15) | 15 (14-16) |
| `long-tail`, heavy | 8.1 (7.9-8.3) | 9.5 (9.3-9.9) | **36** (26-39) | 28 (27-72) |
| `long-tail`, cold | 11 (10-11) | 15 (14-16) | **93** (70-141) | 70 (67-76) |

| Origins, on `small-files --scale 0.25 --phases warm-4000` | 3 | 8 | 32 | 8 in two regions, in separate rounds |
|---|---|---|---|---|
| CPU µs of all origins per request | 180 (176-201) | 232 (231-248) | 357 (344-375) | 214 (202-281) |
| To 3 origins | | **1.29x** (target 1.25x) | 1.98x (2x) | 1.19x |

### Publish rate

| `bench-publish-rate ARCHIVES --duration 60s --baseline 7s` | Target | 1 archive | 20 archives |
|---|---|---|---|
| Median publish from the leader's region; from the farthest | | 0.42 s; 0.73 s | 0.42 s; 0.72 s |
| p99 of all publishes | 2 s | 0.74 s (0.74-0.76) | 0.74 s (0.73-0.74) |
| p99 of requests for other paths, to that without publishes | 1.2x | **1.34x** (1.11-1.79) | **1.32x** (1.24-1.83) |
| Those two p99s, ms | | 5.4 (5.1-8.6); 4.8 (3.8-4.9) | 5.4 (4.8-7.5); 4.1 (3.6-4.3) |
| p99 of requests for the paths that change | | 0.20 s (0.20-0.22) | 0.20 s in each run |
| Rollback to the first 30 s | | 1.04 s (1.01-1.06) | 1.12 s (1.11-1.14) |
| Stale responses, failed publishes and failed rollbacks | 0 | 0 | 0 |

In the two runs with a ratio near 1.8x, the guest's CPUs waited for the host for 6 to 7% of their CPU time; in the others, for at most 1%.

## Other workloads at commit ecc0806

One hot image gave 3.6 GB (3.3-4.0) per origin CPU-second with HMAC-SHA256, and 2.4 (2.2-2.6) per edge CPU-second.
On 16 AMD Zen 5 CPUs (AVX-512) of a guest whose other 16 were busy. Commands are arguments of `splitkey-load`.

| Case | Target | Result | Command |
|---|---|---|---|
| Memory per slow download: origin; edge | 32; 48 KiB | 8.4 KiB (8.3-8.9); 14 KiB (14-15). One worker admits 3,900 (3,700-4,000) of 5,000 | `bench slow-clients --workers 1 -- --clients 5000` |
| First byte p99 at a 100 ms round trip, beside cold images | 110 ms | 109 ms (107-109) | `bench-origin wide-area` |
| Listing of 10,000; 1,000,000 entries | | 11 ms (5.6-15); 1.0 s (0.9-1.2). Package p99 beside it at most 6.7 ms | `bench-origin listing` |
| Digest mode per CPU-second, to nginx: origin; edge | 200x; 1.5x | 204x (194-252); **1.46x** (1.43-1.84). With the other CPUs idle, 259x (257-296); 1.63x (1.62-1.79). Origin share 0.0003% | `bench-digest --rounds 3` |
| `splitkey get` against curl: 1 GiB; 59 kB | curl's time | 0.93 s against 2.18; 18 ms against 22 | The same |

### Fill and overload

| `bench-fleet`, three origins | Target | Result |
|---|---|---|
| `cold-image`: 40 cold edges | 1.3 copies | 1.002 copies leave the origins |
| `zipf --duration 30s`: 56 GB from a corpus of 1.6 GB | Origin share 3% cold, 1% warm | **3.7%** (3.6-3.8; **3.3%** in one idle run), of which one copy of the corpus is 2.9; 0.37% |
| `kill-half` | Half of the normal goodput | 100 of 179 MB/s; egress peaks at 64% of the cap |
| `restart-empty` | | 169 MB/s in the first 20 s, of 225; egress peaks at 96% of the cap |

`bench-origin RESOURCE-overload` offers five times the capacity of one resource. No admitted download was lost.

| Resource | Capacity | Goodput (target 90%) | Slowest refusal of a probe, ms (100) |
|---|---|---|---|
| `uplink` | 10 Mbit/s | 93% | 7 |
| `passthrough` | 100 MB/s | 100% | 12 |
| `package-tag` | One CPU: 1.4 GB/s, uncached | 97-101% | 15-24 |
| `image-tag` | One CPU: 2.7 GB/s, uncached | 110-194%: more downloads share each read | 71-**122** |
| `edge` | One CPU: 2.5 GB/s | **85%** (77-86): refusing costs CPU time too | 29 (9-**172**) |

### Publishing

| `bench-publish`, three origins on one machine | Target | Result |
|---|---|---|
| `incremental --blobs 400000`, 5 million paths on tmpfs: 100 changed files | 1 s | 0.08 s (0.07-0.10); slowest request meanwhile 3 ms |
| Importing those paths | | 57 s; slowest request meanwhile 25 ms |
| An origin's restart; an audit; a catch-up from an empty disk | | 6.6 s; 2.1 s; 8.6 s |
| `unchanged --files 500000`, on tmpfs | 2x `rsync -an` | 0.32 s (0.26-0.45), 0.08x |
| `upload --size 1GB` | | 2.9 s (2.4-3.3) |
| `upload --files 20000 --size 4KiB` | | 0.50 s (0.47-0.51) |

## Daily traffic at commit 5c3053e8

The client had 8 threads, which the bursts of heavy load saturated, so the latencies of those rows include its own queue.

Three rounds of commit 5c3053e8 and release 0.4.0, on an idle guest with 32 AMD Zen 3 CPUs (AVX2):
`scripts/benchmark-deployed TRAFFIC --dedicated --duration 4s --seed 4127 --splitkey OLD --splitkey NEW`.

| Traffic and load | Origins to nginx | Target | 0.4.0 | Edges to nginx | Target | 0.4.0 | Session p50; p99, ms | 0.4.0 |
|---|---|---|---|---|---|---|---|---|
| `packages`, light | **1.21x** (1.00-1.57) | 2x | 1.02x | **1.31x** (1.13-1.68) | 1.9x | 1.20x | 4.9; **79** | 5.1; 66 |
| `packages`, heavy | **1.87x** (1.85-2.73) | 2x | 1.47x | **1.74x** (1.67-2.20) | 1.9x | 1.59x | **6.5**; 160 | 6.0; 170 |
| `packages`, cold | 1.32x (1.18-1.55) | 1x | 0.93x | **0.90x** (0.74-0.93) | 1x | 0.80x | 5.8; 126 | 6.3; 135 |
| `images`, light | **1.57x** (1.44-1.70) | 2.5x | 1.38x | **1.55x** (1.51-1.67) | 2x | 1.59x | **3.8**; **9.0** | 3.6; 8.5 |
| `images`, heavy | **1.62x** (1.57-1.82) | 2.5x | 1.55x | **1.55x** (1.53-1.60) | 2x | 1.56x | **4.5**; 10 | 4.4; 11 |
| `images`, cold | 1.04x (0.93-1.12) | 1x | 0.88x | **0.71x** (0.55-0.72) | 1x | 0.67x | **4.9**; 12 | 4.3; 13 |
| `small-files`, light | **0.99x** (0.97-1.14) | 2.5x | 0.73x | **1.27x** (1.22-1.37) | 2x | 1.06x | **4.7**; 9.0 | 4.3; 15 |
| `small-files`, heavy | **1.83x** (1.68-1.86) | 2.5x | 1.41x | 2.09x (1.96-2.16) | 2x | 1.62x | 15; **389** | 21; 238 |
| `small-files`, cold | 1.76x (1.68-1.78) | 1x | 0.92x | 1.43x (1.38-1.53) | 1x | 0.94x | 9.3; 31 | 14; 47 |
| `long-tail`, light | **1.13x** (1.04-1.16) | 2x | 0.94x | 1.56x (1.40-1.61) | 1.4x | 1.43x | **5.8**; **15** | 5.4; 14 |
| `long-tail`, heavy | **1.79x** (1.75-1.82) | 2x | 1.35x | 1.96x (1.93-2.04) | 1.4x | 1.64x | 7.4; 31 | 9.5; 31 |
| `long-tail`, cold | **0.89x** (0.77-0.92) | 1x | 0.63x | **0.58x** (0.50-0.59) | 1x | 0.50x | 11; **105** | 16; 72 |

A bold latency is above 0.4.0's median, though the ranges overlap in every row. Each further request between light and heavy load gives origins 2.2x, 1.7x, 2.1x and 2.0x,
in the table's order. Origins tag 1.04 bytes per delivered byte on `images` at light load, and 1.24 at heavy load.

| Origins, on `small-files --scale 0.25 --phases warm-4000` | 3 | 8 | 32 | 8 in two regions, one run |
|---|---|---|---|---|
| CPU µs of all origins per request | 181 (161-182) | 249 (230-249) | 361 (354-371) | 222 |
| To 3 origins | | **1.38x** (target 1.25x) | 1.99x (2x) | 1.23x |

CPU µs per request in that run, at light and at heavy load:

| Traffic | nginx | Allowed | All origins | Tag threads | Relay threads | Barrier, consensus and control threads |
|---|---|---|---|---|---|---|
| `packages` | 559, 609 | 280, 305 | 467, 330 | 164, 137 | 218, 158 | 103, 30 |
| `images` | 1,287, 1,116 | 515, 446 | 757, 710 | 480, 526 | 176, 136 | 101, 39 |
| `small-files` | 391, 296 | 156, 118 | 371, 162 | | 299, 143 | 68, 18 |
| `long-tail` | 218, 207 | 109, 104 | 202, 119 | 7, 6 | 140, 97 | 48, 14 |

## Publish rate in runs of 20 s

Without link-time optimization.

| `bench-publish-rate 1 --duration 20s --baseline 7s`, idle machine, three runs | Target | Result |
|---|---|---|
| Median publish from the leader's region; from the farthest | | 0.42 s; 0.72 s |
| p99 of all publishes | 2 s | 0.73 s |
| p99 of requests for other paths, to that without publishes | 1.2x | **1.34x to 1.38x**: 4.9 ms and 3.6 ms |
| p99 of requests for the paths that change | | 0.19 s |
| Stale responses, failed publishes and failed rollbacks | 0 | 0 |

## Further runs of commit ecc0806

During the comparison with nginx, the guest's CPUs waited for the host for 28 to 46% of their CPU time. Only `small-files` was repeated, because its origin ratio had fallen; that wait was then 0.3%.
In two of its `packages` phases, and perhaps more, some requests were refused and retried;
which binary refused them was not recorded. The other workloads ran beside test suites on the guest's other 16 CPUs. Ranges on that page cover every run, except these:

| Run | Result |
|---|---|
| `bench-digest`, a second time | Origin 195x (176-300), edge 1.53x (1.24-1.97). 1 GiB in 1.33 s against curl's 2.78; 59 kB in 24 ms against 22 |
| `hot-image`, alternating with release 0.2.0 | Origins 3.97 and 3.76 GB per CPU-second against 3.95 and 4.61; edges 2.51 and 2.61 against 2.56 and 2.86 |
| `small-files --capacity 4000` on Zen 5, three rounds | Origins 0.089 GB per CPU-second (0.082-0.103), commit 641a6ea 0.090 (0.084-0.092), release 0.2.0 0.103 (0.100-0.117). Session p99 43, 60 and 143 ms. The loss predates 641a6ea, and its cause was not isolated |
| `slow-clients --workers 1 -- --clients 5000` | Release 0.2.0 admits all. This commit admits 3,758, or 3,738 without an outage reserve, and commit 641a6ea 3,806. The refusals are `tag_work`, at a demand of 0.015 cores. Probably the clients, which pause until all are connected, count at the assumed 10 Mbit/s: 3,800 of them make 4.75 GB/s |

## Before fill became frames

On Zen 5. Commit ee47570, three rounds on 32 cores that ran nothing else, alternating with release 0.2.0. `packages` ran at `--scale 0.5`, and the host was busy during `long-tail`.
`large-corpus` ran at `--scale 0.12 --duration 2s` and commit f26b16c, on 18 CPUs shared with builds.

| Traffic and load | Origins to nginx | Target | Edges to nginx caches | Target | Release 0.2.0 |
|---|---|---|---|---|---|
| `packages`, warm, saturated | 2.67x (2.66-2.69) | 2x | **1.72x** (1.60-2.00) | 2x | 2.56x, 1.75x |
| `packages`, cold, 30% | 1.05x (0.94-1.06) | 0.8x | **0.87x** (0.81-0.88) | 1.5x | 1.11x, 0.79x |
| `small-files`, warm, 80% | 2.03x (2.00-2.11) | 2x | **1.83x** (1.82-1.88) | 2x | 2.10x, 1.90x |
| `long-tail`, warm, 80% | 1.50x (1.45-1.53) | 1.2x | **1.00x** (0.68-1.13) | 1.5x | 1.57x, 1.13x |
| `long-tail`, cold, 20% | 0.81x (0.70-0.99) | 0.8x | **0.86x** (0.86-1.00) | 1.5x | 0.74x, 0.68x |
| `large-corpus`, cold, 10% | **0.76x** (0.70-0.77) | 0.8x | **1.88x** (1.74-1.95) | 2x | 0.38x, 0.72x |

| | Target | Result | Release 0.2.0 |
|---|---|---|---|
| Cold session p99, to the nginx caches': `long-tail`; `packages` | 1x | 0.88x (0.73-0.88); 0.34x (0.19-0.47) | 1.29x; 0.38x |
| Edges to plain nginx, on `packages` hits | 1.9x | **1.64x** (1.51-1.70) | 1.68x |
| Origin fill per distinct byte | 1.15 | 1.00-1.01 | 1.00-1.01 |
| `large-corpus`: disk reads per request | 1 | 0.97 | 1.59 |
| Publishing its 60,000 files: origin CPU-seconds | Half of 0.2.0's | 14.6 (12.3-14.6) | 52.4 (49.9-57.4) |

### Other workloads

Commit 8166834, on idle 8-core machines. Commands are arguments of `splitkey-load`. A figure without a range is from one run.

| Case | Target | Result | Command |
|---|---|---|---|
| Memory per slow download: origin; edge | 32; 48 KiB | 13 KiB (8.6-13); 16 KiB (16-17) | `bench slow-clients --workers 1 -- --clients 5000` |
| First byte p99 at a 100 ms round trip, beside cold images | 110 ms | 109 ms (107-**117**) | `bench-origin wide-area` |
| Listing of 10,000; 1,000,000 entries | | 9.5 ms (6.3-15); 0.72 s (0.65-0.97). Package p99 beside it at most 7.2 ms | `bench-origin listing` |
| Digest mode per CPU-second, to nginx: origin; edge | 200x; 1.5x | 304x (260-320); **1.20x** (1.19-1.29). Origin share 0.0003% | `bench-digest --rounds 3` |
| `splitkey get` against curl: 1 GiB; 59 kB | curl's time | 1.34 s against 1.89; 10 ms against 16 | The same |

#### Fill and overload

| `bench-fleet`, three origins | Target | Result |
|---|---|---|
| `cold-image`: 40 cold edges | 1.3 copies | 1.002 copies leave the origins |
| `zipf --duration 30s`: 56 GB from a corpus of 1.6 GB | Origin share 3% cold, 1% warm | **3.3%**, of which one copy of the corpus is 2.9; 0.41% |
| `kill-half` | Half of the normal goodput | 100 of 180 MB/s; egress peaks at 63% of the cap |
| `restart-empty` | | 163 MB/s in the first 20 s, of 220; egress peaks at 97% of the cap |

`bench-origin RESOURCE-overload` offers five times the capacity of one resource. No admitted download was lost.

| Resource | Capacity | Goodput (target 90%) | Slowest refusal of a probe, ms (100) |
|---|---|---|---|
| `uplink` | 10 Mbit/s | 94% | 9 |
| `passthrough` | 100 MB/s | 100% | 11 |
| `package-tag` | One CPU: 1.7 GB/s, uncached | 107% | 33 |
| `image-tag` | One CPU: 3.7 GB/s, uncached | 120%: more downloads share each read | 20 |
| `edge` | One CPU: 3.7 GB/s | **85%**: refusing costs CPU time too | 8 |

#### Publishing

| `bench-publish`, three origins on one machine | Target | Result |
|---|---|---|
| `incremental --blobs 400000`, 5 million paths on tmpfs: 100 changed files | 1 s | 0.08 s (0.08-0.12); slowest request meanwhile 6 ms |
| Importing those paths | | 62 s; slowest request meanwhile 38 ms |
| An origin's restart; an audit; a catch-up from an empty disk | | 5.8 s; 1.9 s; 6.5 s |
| `unchanged --files 500000` | 2x `rsync -an` | 0.63 s (0.55-0.80), 0.18x |
| `upload --size 1GB` | | 2.1 s (1.9-2.3) |
| `upload --files 20000 --size 4KiB` | | 0.57 s (0.53-0.80) |
