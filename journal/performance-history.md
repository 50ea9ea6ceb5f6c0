# Earlier and repeated figures

[performance.md](../docs/performance.md) has the current figures and defines the workloads.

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
