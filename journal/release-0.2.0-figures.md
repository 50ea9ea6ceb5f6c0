# Figures of release 0.2.0

The manual had these at commit 8e5b3ee. The [method](benchmark-method.md) and the commands have changed since.

## Against nginx

Commit b7dd85b with `--duration 5s`, on idle 8-core machines, where each node has one worker. Each kind of traffic ran on three
machines, once on each (`small-files` twice). Cells are bytes per CPU-second, as a ratio to nginx alone, which delivers 1.15,
0.032 and 0.40 GB per CPU-second at 30%. The origin's cold target is 1x.

| Origin | Warm target | Cold, 30% | Warm, 30% | Warm, 80% | Saturated | Commit 0bbc685, same phases |
|---|---|---|---|---|---|---|
| `packages` | 2.5x | **0.86x** (0.73-0.89) | **1.22x** (1.15-1.26) | **1.26x** (1.11-1.48) | **1.35x** (1.17-1.57) | 0.40, 1.25, 1.36, 1.46 |
| `small-files` | 1.5x | 1.20x (1.06-1.36) | **1.47x** (1.24-1.67) | 1.80x (1.55-1.98) | 1.85x (1.37-2.10) | 0.67, 0.81, 1.09, 1.15 |
| `long-tail` | 1.2x | **0.37x** (0.25-0.39) | **0.74x** (0.54-0.81) | **0.72x** (0.69-0.95) | **0.72x** (0.65-0.95) | 0.24, 0.48, 0.55, 0.81 |

| Edge | Warm target | Cold, 30% | Warm, 30% | Warm, 80% | Saturated | Commit 0bbc685, same phases |
|---|---|---|---|---|---|---|
| `packages` ¹ | 2x | 0.18x (0.18-0.19) | **1.02x** (0.94-1.06) | **1.12x** (1.04-1.26) | **1.16x** (1.14-1.48) | 0.24, 0.82, 1.01, 0.99 |
| `small-files` | 1.5x | 0.87x (0.76-1.01) | **1.21x** (0.98-1.38) | **1.41x** (1.18-1.56) | **1.45x** (1.04-1.74) | 0.58, 0.84, 0.98, 1.03 |
| `long-tail` ¹ | 1x | 0.16x (0.13-0.17) | **0.25x** (0.24-0.35) | **0.32x** (0.27-0.36) | **0.32x** (0.30-0.39) | 0.10, 0.21, 0.25, 0.37 |

| Cold, 30% | Edges to nginx caches (target 1.5x) | Session p99, ms | nginx caches' p99 | 0bbc685's p99 | Fill per distinct byte (1.15) |
|---|---|---|---|---|---|
| `packages` ¹ | **0.63x** (0.61-0.67) | 1,327 (1,262-2,294) | 1,360 (975-1,458) | 1,040 (442-2,425) | 1.01 |
| `small-files` | **1.25x** (1.05-1.72) | 63 (32-86) | 12 (7-22) | 428 (307-623) | 1.01-1.02 |
| `long-tail` ¹ | **0.57x** (0.46-0.57) | **430 (215-463)** | 126 (58-170) | 975 (926-1,655) | 1.00 |

¹ Commit b6e39b2, without LTO, on three other machines. On `packages` 0bbc685 ran after it on the same machines; its `long-tail` cells are from the
other run. Cold figures depend on that order, because the first server pays for the virtual machine's first use of each page: cold `packages`
were 0.73 to 0.81 times 0bbc685's here, and 1.23 times when both ran side by side on Zen 3.

The origin in other configurations, three runs on one machine for each row. These runs have no cold phase, so their caches are
less warm than those above.

| | Traffic | Warm, 30% | Warm, 80% | Saturated |
|---|---|---|---|---|
| `--mode sha1` | `packages` | 1.04x (0.80-2.17) | 1.21x (0.93-1.34) | 2.16x (1.24-2.21) |
|  | `small-files` | 1.36x (1.32-1.52) | 1.89x (1.76-1.95) | 1.99x (1.61-2.20) |
|  | `long-tail` | 0.42x (0.41-0.43) | 0.55x (0.51-0.56) | 0.57x (0.57-0.58) |
| `--origins 8 --scale 0.5` | `packages` | 0.70x (0.62-0.84) | 1.06x (0.93-1.25) | 0.65x (0.55-0.72) |
|  | `small-files` | 0.69x (0.63-0.87) | 1.38x (1.27-1.42) | 1.29x (1.11-1.57) |
|  | `long-tail` | 0.56x (0.51-0.58) | 0.78x (0.74-0.85) | 0.51x (0.51-0.70) |
| Zen 3 (no AVX-512), 8 of 32 CPUs, no LTO | `packages` | 1.48x (1.29-2.02) | 1.84x (1.01-2.04) | 1.72x (1.37-2.26) |
| | `small-files` | 1.13x (1.10-1.30) | 1.71x (1.32-1.77) | 1.69x (1.02-1.79) |
| The same on 24 CPUs: four workers per origin, two runs | `small-files` | 1.39x (1.37-1.41) | 1.86x (1.86-1.87) | not run |

Unshared HMAC-SHA256 alone runs at 2.5 to 3.2 GB/s, so 2.5x on `packages` leaves nothing for any other work. Elsewhere wake-ups
dominate; `input_interval` trades them for latency. The [journal](light-load.md) has the profiles.

`large-corpus` has no result. With the benchmark, its nodes and their page cache limited to 4 GB, publishing it to three origins
on one disk and its cold phase did not finish within 570 s.

## Hot image

`scripts/benchmark hot-image --origins 3 -- --modes MAC --clients 5000 --threads 6 --image-size 512MiB`: clients of 300 kB/s at
random offsets, three runs on an idle 8-core machine. Origins tag 1.15 bytes per delivered byte, since their lookahead is still
growing. A client that aborts wastes its outage reserve, so a test that cuts its downloads off early sees less.

| | Target | Origins, to nginx | GB per origin CPU-second | Edges, to nginx |
|---|---|---|---|---|
| HMAC-SHA1 | 10x | **4.75x** (4.56-5.12) | 6.38 (6.18-6.68) | 1.47x (1.39-1.48) |
| HMAC-SHA256 | 5x | **2.82x** (2.50-2.93) | 4.36 (4.19-4.40) | 1.39x (1.19-1.50) |

`python3 scripts/scale --image-size 1GB run image-MAC`, reported with `--warmup 60`: 8 origins on separate 4-core machines, and
8 edges that each share an 8-core machine with their clients. Clients read the image at 10 Mbit/s, with 100 packages a second
beside every 2,100 of them. One run each; every download that ended was complete.

| GB per origin CPU-second (target 4) | HMAC-SHA1 | HMAC-SHA256 |
|---|---|---|
| 2,100 clients, 2.6 GB/s | 5.87 | **2.58** |
| 6,300 clients (`--scale 3`), 8 GB/s | 6.19 | **3.62** |

The run with 6,300 clients and HMAC-SHA256 began with cold edges. One of them stalled 246 downloads for 5 to 9.6 s, and 171
requests were retried.

## Edge

| | Target | Result | Command |
|---|---|---|---|
| The disk tier, from the page cache, to nginx | 2x | **1.45x** (1.12-1.63) | `scripts/benchmark edge-disk --rounds 5 -- --threads 6 --duration 4s` |
| Eight cores against one (commit 0bbc685) | 6.5x | **5.5x** with BBR; 6.9x with CUBIC and `--batch-records` | `experiments/edge-socket-writes/run-scaling bbr` |

## One origin

Commit 0bbc685, shared. `tag-load` simulates edges, so no content moves. `scripts/benchmark --help` lists the workloads for one
saturated worker, and the [journal](one-worker-figures.md) has their figures and rooflines.

| | Target | Result | Command |
|---|---|---|---|
| Disk bytes per tagged byte: 25,000 connections, 20 images of 240 MB, 4x memory (no content moves) | 0.1 | 0.042 in each of three runs | `ORIGIN_SETTINGS="workers=6 tagging.memory_cache_size=1200MB" tools/tag-load/run-local 20 240MB --clients 25000 --client-rate 300kB --links 64 --ramp 10s --warmup 55s --duration 15s` |
| Origin memory per download, at 25,000 | 32 KiB | 4.9 KiB (4.9-5.0) | `scripts/benchmark slow-clients` |
| Edge memory per slow download, tags included, at 5,000 | 48 KiB | 7.0 KiB (6.6-7.0) | `scripts/benchmark slow-clients --workers 1 -- --clients 5000` |
| Eight origin cores against one | 6.5x | 8.1x (8.1-9.3); release 0.1.0, CPU type not recorded | `tools/tag-load/run-local 1 2GB --clients 200 --modes sha1`, with `ORIGIN_CPUS` and `ORIGIN_SETTINGS=workers=N` |
| Package p99 beside images, to its unloaded value | 2x at 80% CPU | 1.39x (1.21-1.53) at 73-83% of four cores, shared; 1.78x (1.48-1.79) at 60% of eight idle Zen 3 cores | `PACKAGE_RATE=500 tools/tag-load/run-local 1 1GB --clients 5000 --client-rate 5.1MB --ramp 4s --warmup 15s --duration 11s`, with `ORIGIN_CPUS` and `ORIGIN_SETTINGS=workers=4` |
| First byte p99 at a 100 ms round trip, beside cold images | 110 ms | 106.5 ms (105.5-106.5) | `cargo bench --workspace --bench origin -- wide-area` |
| Tag capacity (no content moves): 25,000 connections, half with each MAC | 31 GB/s on 8 cores | 31.3 GB/s (30.4-31.4) on 4.4-4.5 cores, shared | `tools/tag-load/run-local 1 4GB --clients 25000 --client-rate 1.26MB --links 240 --ramp 15s --warmup 55s`, with `ORIGIN_CPUS` and `ORIGIN_SETTINGS=workers=8` |

## Listings

`cargo bench --workspace --bench origin -- listing`, three runs, shared.

| Entries | Head | Whole listing | Package p99 beside it |
|---|---|---|---|
| 10,000 (1.4 MB) | 3.3-4.3 ms | 8-11 ms | 3.1-3.7 ms |
| 1,000,000 (142 MB) | 0.29-0.34 s | 0.81-0.88 s | 4.6-6.0 ms |

## Digest mode

`splitkey-load bench-digest` compares `splitkey get` with curl from nginx. Medians of 5 rounds, on each of two idle 8-core machines.

| | Target | Result |
|---|---|---|
| Origin, per CPU-second | 200x | 282x and 298x; it reads no content |
| Warm origin share | 0.01% | 0.0003% |
| Edge, per CPU-second | 1.5x | 1.70x (**1.46**-1.84; three runs of `--image-size 512MiB --rounds 2`, shared) |
| One 1 GiB image | curl's time | 2.85 s against 3.89, and 1.62 s against 2.49 |
| One 59 kB package | curl's time | 20 ms against 31, and 16 ms against 19 |

## At the mirror's scale

`python3 scripts/scale run SCENARIO` (see `--help`), one run each. 8 origins of 8 cores were capped at 20 Gbit/s in all.
300 edges in 30 regions ran on 150 machines of 4 cores, at five sites 20 to 100 ms from the origins. 40 client machines
checked every byte. The overlay network (MTU 60,000, so `tcp_rmem` defaulted to 4 MiB) carried 180 to 300 MB/s per machine
and used the machines' own cores, so **image clients read only 25 to 35 kB/s**. Package p99 without other load was 0.62 s.

| Scenario | Result (target) |
|---|---|
| `release-day`: 200,000 downloads of a 4 GB image, cold caches | 1.16 TB verified; no download refused or interrupted. Longest stall 6.6 s (10 s), p99 1.2 s. Origin share 0.75% (1%). Origin CPU 9% on average (50%), 65% in the busiest second. Package p99 1.9x (2x). Five whole images completed. With three edges on each machine, some machines saturate and the longest stall is **14.4 s** |
| `publish` of 5.1 GiB under 50,000 transfers and 500 new ones a second | Confirmed after 37 s. No abort, no stale response; 1.00 copies left the origins (1.5). An origin that had just restarted refused 1,681 requests while the load started |
| `edge-failure` under 10,000 responses at 25 kB/s | No session repeated. **60% had new bytes within 5 s** (99%). The machine's interface could not carry that load and dropped 219,000 packets; the others got no reset and waited for their 30 s timeout |
| `light-edge-failure`: the same at 10 kB/s | No session repeated. All had new bytes within 2.4 s |
| `peak`: a region and then the leader die | See availability |
| `requests`: 304s and 4 KiB files | 52,100 requests/s with 10,400 handshakes/s and no failure, on 11 origin cores in all |
| `packages` with `--edges 1000` | All joined. The clients' random choices reached 924 of them, for 15,595 downloads and no failure |

| Idle edges | Origin cores in all | Per edge, millicores | Per edge, bytes/s |
|---|---|---|---|
| 30 | 0.28 | 9.3 | 911 |
| 300 | 0.61 | 2.0 | 892 |
| 1,000 | 1.48 | 1.5 | 892 |

[journal/cold-fill-stalls.md](cold-fill-stalls.md) has the profiles of the stalls and of the lost resets.

## Sizing

| Resource | Measured | Extrapolated to 200,000 downloads at 10 Mbit/s (2 Tbit/s) |
|---|---|---|
| Origin cores | 3.6 to 6.2 GB per CPU-second on the hot image | 5 to 9 on each of 8 origins |
| Origin uplink | Tags are 0.13% (SHA-1) or 0.21% (SHA-256) of the bytes | 3.4 Gbit/s in all, plus one copy of new content |
| Origin memory | Per download above | 0.12 GB each, plus 1 GB for 5 million paths, plus `tagging.memory_cache_size` for the hot images |
| Edge cores | The disk tier above: 1.75 GB per CPU-second on loopback | 0.5 on each of 300 edges, before the network driver's cost. A cold fill takes more: give each edge at least two cores |

**Break-even.** Origins send each distinct byte once, about 370 bytes per small response, and 0.8 kB per handshake with a
single ECDSA certificate. Origin share is therefore under 5% once content is downloaded about 21 times, and responses
average over 8 kB on open connections or 25 kB on new ones; each kilobyte of certificate chain adds 20 kB. Traffic made
only of 304s and 4 KiB files has a share of 26%.

## Fill and overload

`fleet-scenario SCENARIO` with three origins, on 8 CPUs (16 for `overload`) of a shared machine, with files in memory;
ranges of three runs.

40 cold edges that serve one image take 1.002 copies from the origins (`cold-image`; target 1.3).

With Zipf traffic on 12 edges, a corpus 3.2 times one edge's disk and 2% of the packages replaced every 10 s
(`zipf --duration 60s`), the origins send this percentage of about 110 GB:

| | Target | Total | Fill | Handshakes | Headers | Tags | Passthrough |
|---|---|---|---|---|---|---|---|
| Cold | 3 | 1.83-2.04 | 1.53 | 0.01 | 0.04 | 0.18 | 0.07-0.28 |
| Warm | 1 | 0.67-0.88 | 0.23 | 0.01 | 0.04 | 0.17 | 0.21-0.42 |

The next two tables are from an idle AMD EPYC machine and builds without LTO, with scenarios side by side on separate CPUs.

| | Target | `kill-half` | `restart-empty` | `overload` (5x normal load) |
|---|---|---|---|---|
| Peak second of egress, of the cap | 100% | 63% | 97-98% | 96-98% |
| Goodput, MB/s | 90% of the reference | 99-100 | **173-174** over 20 s; 223-224 over 40 s | 469-471 |
| Reference, MB/s | | 90: half of normal load | 215; 225: upper bounds | 348: normal load |
| Admitted downloads lost | 0 | 0 | 0 | 0 |
| Slowest refusal, ms | 100 | 3 | 3-7 | 32-56 |
| Peak memory of an origin, MB | bounded | 673-686 | 812-1,043 | 65-67 |

Service recovered by itself in every run. The upper bounds give the whole uplink to the most requested file, with
knowledge of future requests; [weighting fill by waiting downloads](overload.md#fill-weighted-by-pin-count) did
not reach the target. Most of the memory is the origin's cache, which `tagging.memory_cache_size` bounds.

`cargo bench --workspace --bench origin -- RESOURCE-overload` offers five times the capacity of one resource for 9 s
(17 s for `handshake`), on 16 CPUs. Goodput excludes the first 5 s. No admitted download was lost.

| Resource | Capacity | Goodput (target 90%) | Slowest refusal, ms (100) | Memory of the node, MB |
|---|---|---|---|---|
| `uplink` | 10 Mbit/s | 93-94% | 9-13 | 82-86 |
| `passthrough` | 100 MB/s | 100% | 10-21 | 128-132 |
| `handshake` | One CPU: 3,700-4,000/s | 92-105%; [less](overload.md#five-times-the-other-resources) in the first 2-3 s, and when the generator has all 32 CPUs | 7-9; **95-1,020** on the generator's saturated threads | 79-85 |
| `package-tag` | One CPU: 0.8 GB/s, uncached | 102-105% | 14-21 | 113-115 |
| `image-tag` | One CPU: 1.5-1.7 GB/s, uncached | 121-144%: more downloads share each read | 24-37 | 106-109 |
| `edge` | One CPU: 1.8-1.9 GB/s | **78**-91%: refusing costs CPU time too | 14 | 171-172 |

`dig` stops returning a killed edge after 0.8-1.0 s, a corrupting one after 0.2-1.1 s and one that stalls after 3.2-4.3 s
(`scripts/test answers_name_near --no-capture`; target 5 s).

## Publishing

`splitkey-publish-benchmark SCENARIO`, with three origins on a shared machine (32 CPUs, load average 20 to 110). `incremental --blobs 400000`
has 5 million paths, on tmpfs. `unchanged` has 1,000 distinct blobs, on one disk. Each ran once, and a range covers its five repetitions.

| Case | Target | Result | Scenario |
|---|---|---|---|
| A directory of 100 changed files | 1 s | 0.13-0.20 s; slowest request meanwhile 11 ms; first request for a changed file 5-20 ms | `incremental` |
| Importing the paths in 50 publishes | | 153 s; slowest request meanwhile 70 ms | `incremental` |
| Origin memory per path | | 270 bytes | `incremental` |
| An origin's restart; an audit | | 8.5 s; 8.5 s | `incremental` |
| From an empty disk: ready; every blob copied | | 16 s; 36 s | `incremental` |
| An unchanged tree of 1 million files | 2x `rsync -an` | 1.4-2.1 s, 0.12-0.18x | `unchanged` |
| That tree with 100 changed files | | 1.3-2.4 s | `unchanged` |

New content, with `upload` and three origins on one disk. The ratio is to three parallel runs of `cp -r` and a `sync`.

| Content | Result | Release 0.1.0, which computes no SHA-256 |
|---|---|---|
| `--size 1GB` | 4.0-4.1 s, 1.2-1.4x (three runs) | 3.7-3.9 s, 1.0-1.4x (three runs) |
| `--files 20000 --size 4KiB` | 3.0-3.3 s, 1.2-1.3x (two runs) | 3.3 s, 1.3x (one run) |

These figures are from release 0.1.0 and were not remeasured, so they lack the time for SHA-256. `experiments/publish-speed/run`
has eight origins and limits each uplink to 100 MB/s.

| Content | Origins | Link limit | Result |
|---|---|---|---|
| 1 GB image | 2 ms apart | 10 s | 12.6-13.1 s; 17.5 s once on busy CPUs |
| 1 GB image | With the publisher, 100 ms apart | 10 s | 22-24 s |
| 600 MB image and 400 packages | 2 ms apart | 9.8 s | 15.8-16.2 s |

## Replication

`cargo bench --workspace --bench failover -- RTT_MS 6` kills or pauses the leader under load. The longest gap between
responses on the other origins, in 18 trials on an idle machine (target 1 s):

| Origins | Not publishing | Publishing continuously |
|---|---|---|
| Loopback | 19 ms | 454 ms |
| 40 ms apart | 142 ms | 600 ms |
| 100 ms apart | 317 ms | 908 ms |

With 5 million paths, a restarted origin votes again after 6.0-6.4 s, or 8.8-9.3 s from an empty disk
(`cargo bench --workspace --bench replication -- catalog 5000000`; no blobs).

## Wide area

Seconds, as the median (range) of three alternating rounds of the [benchmark](../docs/wide-area.md), with default settings. Each group of jobs ran on seven virtual machines (AMD EPYC, 1 to 4 cores, Linux 7.3, BBR, MTU 1500), with the client limited to 400 Mbit/s. The machines' speeds differ, so compare within a row. "Cold" means that every edge cache is empty.

### Three origins, 100 ms from the edge

| Job | splitkey | `nginx-edge` | Ratio | `nginx-revalidating` | `nginx-alone` |
|---|---|---|---|---|---|
| apt, cold | 6.73 (6.54-7.01) | 17.3 (17.1-17.5) | 0.39 | 17.2 | 7.16 |
| apt, warm | 3.99 (3.94-4.19) | 3.03 (2.96-3.09) | 1.32 | 14.7 | 7.16 |
| apt, other list, cold | 9.73 (8.61-9.94) | 27.3 (27.3-27.6) | 0.36 | | |
| apt, other list, warm | 5.26 (5.23-5.28) | 3.24 (3.24-3.31) | 1.63 | | |
| 50 small packages, cold | 11.5 (11.3-11.6) | 5.85 (5.81-5.93) | 1.96 | 5.84 | 8.10 |
| 50 small packages, warm; floor 5.77 | 6.03 (6.00-6.16) | 0.71 (0.68-0.77) | 8.5 | 5.78 | 8.10 |
| One package, cold | 0.51 (0.50-0.55) | 0.18 (0.17-0.18) | 2.9 | 0.18 | 0.60 |
| One package, warm; floor 0.34 | 0.40 (0.38-0.45) | 0.09 (0.08-0.11) | 4.4 | 0.18 | 0.60 |
| Image, cold | 7.52 (6.75-12.4) | 9.31 (9.25-9.46) | 0.81 | 8.51 | 11.7 |
| Image, warm | 6.16 (6.07-6.26) | 5.75 (5.75-6.01) | 1.07 | 5.93 | 11.7 |

The last two columns come from another group of machines.

### Two origins on each of three continents, the nearest 20 ms from the edge

| Job | splitkey | `nginx-edge` | Ratio | `nginx-revalidating` | `nginx-alone` |
|---|---|---|---|---|---|
| apt, cold | 5.94 (5.38-6.09) | 4.65 (4.63-4.78) | 1.28 | 4.66 | 3.64 |
| apt, warm | 3.03 (3.03-3.04) | 2.96 (2.93-2.96) | 1.02 | 4.23 | 3.64 |
| apt, other list, cold | 6.48 (6.10-6.90) | 6.95 (6.72-7.34) | 0.93 | 7.00 | 4.15 |
| apt, other list, warm | 3.48 (3.47-3.53) | 3.22 (3.20-3.22) | 1.08 | 6.21 | 4.15 |
| 50 small packages, cold | 3.29 (3.21-3.31) | 1.72 (1.67-1.77) | 1.91 | 1.71 | 2.17 |
| 50 small packages, warm; floor 1.61 | 1.73 (1.70-1.82) | 0.68 (0.66-0.69) | 2.5 | 1.70 | 2.17 |
| One package, cold | 0.18 (0.17-0.18) | 0.11 (0.09-0.14) | 1.62 | 0.09 | 0.18 |
| One package, warm; floor 0.10 | 0.14 (0.14-0.16) | 0.08 (0.07-0.08) | 1.86 | 0.09 | 0.18 |
| Image, cold | 6.12 (6.06-6.24) | 5.86 (5.71-6.17) | 1.05 | 5.71 | 6.87 |
| Image, warm | 5.77 (5.75-5.78) | 5.69 (5.68-5.72) | 1.02 | 5.70 | 6.87 |

Two thirds of the segments of a cold file over 1 MiB come from another continent, so that the origins send only one copy. A larger `fill.nearest_site_limit` trades origin bytes for time: at 32 MiB, the cold apt job took 4.1 s in emulation.

### Loss, faster clients and other clients

Each cell has splitkey's median and its ratio to `nginx-edge`. Loss is in each direction, on every path from the client's region.

| Job | 100 ms, cold | 100 ms, warm | 20 ms, cold | 20 ms, warm |
|---|---|---|---|---|
| apt, 1% loss | 11.1, 0.23x | 4.49, 1.50x | 10.5, 1.04x | 3.35, 1.01x |
| apt, other list, 1% loss | 16.4, 0.20x | 5.94, 1.70x | 11.4, 0.56x | 4.28, 1.13x |
| apt, client at 1.2 Gbit/s | 6.72, 0.39x | 2.60, 2.7x | | |
| Image, client at 1.2 Gbit/s | 4.22, 0.46x | 2.08, 1.14x | | |
| dnf | 5.88, 1.56x | 3.37, 1.58x | 3.61, 1.47x | 2.65, 1.15x |
| pacman | 15.3, 2.0x | 6.87, 3.2x | 8.15, 2.3x | 3.49, 1.43x |
| pip | 26.7, 1.91x | 13.4, 3.0x | 12.4, 1.75x | 8.88, 1.51x |
| `splitkey get`, one package | 0.41, 2.4x | 0.28, 4.1x | 0.17, 1.67x | 0.13, 1.79x |
| `splitkey get`, image | 8.31, 0.95x | 5.91, 1.03x | Too noisy | Too noisy |
| apt through `splitkey proxy` | 6.84, 0.39x | 5.37, 1.83x | 7.27, 1.31x | 4.42, 1.16x |
| 50 small packages through `splitkey proxy` | 12.2, 2.1x | 6.48, 9.8x | 3.80, 2.2x | 2.45, 3.4x |

A client without pipelining pays the round trip to an origin for each request, as it does at any cache that revalidates, and a second one for a cold file. apt pays it once in 10 requests, so its ratio grows with the client's speed and with the share of small packages: the floor of the other list is 1.55x at 100 ms. For those clients only nearer origins help.

### At 300 edges

`python3 scripts/scale run cold-tail` with `republish` beside it: 8 origins at 4 sites and 300 edges in 30 regions, on 42 machines of 4 cores (MTU 60,000).
Sites are 65 to 300 ms apart. Four regions are next to origins, 16 are 20 ms from them, and 10 are 95 or 120 ms away. Clients run on the edges' machines.
For 40 s they request 300 packages a second (Zipf, 1,000 packages), beside 2,000 image downloads at 10 Mbit/s and a publish every 10 s.
Cold figures are the median (range) of three alternating runs, and warm ones are one run. Edges had one worker and 1 GiB of memory tier, and the build had no LTO.

| | Cold | Cold, release 0.1 | Warm | Warm, release 0.1 |
|---|---|---|---|---|
| Packages under 1 MB, p50 | 64 ms (62-65) | 490 ms (488-490) | 53 ms | 296 ms |
| p99 | 994 ms (508-1,104) | 2,032 ms (2,027-2,106) | 424 ms | 1,485 ms |
| p99.9 | **3,110 ms** (1,383-3,767) | 2,631 ms (2,612-2,654) | 551 ms | 1,817 ms |
| Origin share | 2.07% (2.05-2.19) | 1.78% (1.77-1.80) | 0.51% | 0.27% |

The cold p99 is 0.49 times that of release 0.1, against a target of 0.5. The cold p99.9 is no better: gateways send every region's copy,
and here 8 machines held all 40 of them.

