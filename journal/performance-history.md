# Earlier and repeated figures

[performance.md](../docs/performance.md) has the current figures and defines the workloads.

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
