# One saturated worker: the figures of commit 0bbc685

These were the headline until [the deployed shape](benchmark-method.md#the-deployed-shape) replaced them. They show how close
one saturated worker comes to its rooflines. `scripts/benchmark WORKLOAD` runs splitkey and nginx 1.31.1 alternately on
loopback, with one worker each. Figures are work per CPU-second, as median (range), on Zen 5 unless a row names Zen 3.

## Against nginx

Unless a note says otherwise: idle 8-core machines, `--rounds 5 -- --threads 6 --duration 6s`, nginx's worker
91 to 100% busy. "Baseline" is the [build with library cryptography](baseline.md). Bold figures miss their target.

| Origin | Target | One origin | Per CPU-second | Of roofline | To baseline | Same load on `--origins 3` |
|---|---|---|---|---|---|---|
| `hot-image`, HMAC-SHA1 ¹ | 8x | 12.0x (10.7-12.3) | 12.1 GB | 101% | 16x | not run |
| `hot-image`, HMAC-SHA256 ¹ | 3.5x | 6.26x (5.26-6.35) | 5.67 GB | 118% | 7.3x | not run |
| `large-files`, HMAC-SHA1 | 3.5x | 5.42x (4.28-6.01) | 6.76 GB | 144% | 4.82x | 3.77x (2.80-4.16) |
| `large-files`, HMAC-SHA256 | 2x | 2.63x (2.25-2.71) | 3.20 GB | 128% | 2.61x | **1.70x** (1.36-2.61) |
| `uncached-files`, HMAC-SHA1 | 1.7x | 1.89x (1.64-2.19) | 2.43 GB | 110% | 2.67x | 1.91x (1.85-2.29) |
| `uncached-files`, HMAC-SHA256 | 1.3x | 1.43x (1.06-1.73) | 1.69 GB | 109% | 2.21x | not run |
| `mixed` ² | 2.5x | 2.89x (2.65-3.17) | 3.20 GB | 97% | 3.24x | **1.92x** (1.91-1.95) |
| `64k` | 2x | 3.81x (3.44-4.41) | 39,400 requests | 55% | 2.78x | 2.09x (1.77-2.52) |
| `4k` | 2x | 3.22x (2.96-3.60) | 109,600 requests | | 1.49x | **1.44x** (1.08-1.89) |
| `handshakes` | 1.5x | 1.93x (1.81-2.18) | 5,400 | | 1.34x | **1.02x** (1.00-1.31) |

| Edge | Target | Ratio | Per CPU-second | Of roofline | To baseline |
|---|---|---|---|---|---|
| `hot-image` ¹ | 2x | 2.61x (2.47-2.68) | 2.68 GB | 112% | 4.2x |
| `large-files` | 2x | 2.72x (1.99-3.08) | 3.38 GB | 141% | 3.92x |
| `edge-disk`: from the page cache of ext4, not the memory tier | 2x | **1.47x** (1.41-1.55) | 1.89 GB | 95% | 24x |
| `mixed` ² | 2x | 2.11x (2.01-3.02) | 2.46 GB | 103% | 3.26x |
| `64k` | 2x | 2.41x (2.23-2.56) | 23,500 requests | 64% | 2.60x |
| `4k` | 1x | 1.77x (1.68-2.02) | 62,700 requests | | 1.24x |

¹ Three rounds with the workload's defaults (two edges, two nginx workers), on 16 cores of a shared machine. With HMAC-SHA256,
2 to 38 requests of each run were refused and retried. The baseline is overloaded and serves about two thirds of the clients.
² Three rounds of the workload's own duration.

The rooflines come from single-core loops over memory, in GB/s with SHA-1 and SHA-256: 12.0 and 4.8 with a shared message
schedule, 4.7 and 2.5 without, and 3.3 for an even mix; 2.2 and 1.55 with BLAKE3 (4.1) added; 2.4 for CBC plus a socket
write, and 2.0 with `pread` too. They were measured on another, shared machine of the same type, so a share can pass 100%.
Small requests and handshakes have no per-byte roofline.

| Other figures | Target | Result | Command |
|---|---|---|---|
| Disk bytes per tagged byte: 25,000 connections, 20 images of 240 MB, 4x memory (no content moves) | 0.1 | 0.042 in each of three runs | `ORIGIN_SETTINGS="workers=6 tagging.memory_cache_size=1200MB" tools/tag-load/run-local 20 240MB --clients 25000 --client-rate 300kB --links 64 --ramp 10s --warmup 55s --duration 15s` |
| Origin memory per download, at 25,000 | 32 KiB | 4.9 KiB (4.9-5.0) | `scripts/benchmark slow-clients` |
| Edge memory per slow download, tags included, at 5,000 | 48 KiB | 7.0 KiB (6.6-7.0) | `scripts/benchmark slow-clients --workers 1 -- --clients 5000` |
| Eight edge cores against one (idle, 32 cores) | 6.5x | **5.5x** with BBR: 14.8 GB/s (14.2-15.6) against 2.69 (2.52-3.10). 6.9x with `cubic --batch-records --threads 16`: 20.5 (19.3-21.0) against 2.96 (2.45-3.21). **5.1x** and **5.7x** on Zen 3 | `experiments/edge-socket-writes/run-scaling bbr` |
| Eight origin cores against one | 6.5x | 8.1x (8.1-9.3); release 0.1.0, CPU type not recorded | `tools/tag-load/run-local 1 2GB --clients 200 --modes sha1`, with `ORIGIN_CPUS` and `ORIGIN_SETTINGS=workers=N` |
| Package p99 beside images, to its unloaded value | 2x at 80% CPU | 1.39x (1.21-1.53) at 73-83% of four cores, shared; 1.78x (1.48-1.79) at 60% of eight idle Zen 3 cores | `PACKAGE_RATE=500 tools/tag-load/run-local 1 1GB --clients 5000 --client-rate 5.1MB --ramp 4s --warmup 15s --duration 11s`, with `ORIGIN_CPUS` and `ORIGIN_SETTINGS=workers=4` |
| First byte p99 at a 100 ms round trip, beside cold images | 110 ms | 106.5 ms (105.5-106.5) | `cargo bench --workspace --bench origin -- wide-area` |
| Tag capacity (no content moves): 25,000 connections, half with each MAC | 31 GB/s on 8 cores | 31.3 GB/s (30.4-31.4) on 4.4-4.5 cores, shared | `tools/tag-load/run-local 1 4GB --clients 25000 --client-rate 1.26MB --links 240 --ramp 15s --warmup 55s`, with `ORIGIN_CPUS` and `ORIGIN_SETTINGS=workers=8` |

## Causes of the misses

| Miss | Profile, and what was tried | Journal |
|---|---|---|
| `hot-image` without AVX-512 | Hashing limits it. With the shared schedule on AVX2 and SHA-NI, Zen 3 tags 3.3 GB per CPU-second (3.3-3.5) for an even mix of MACs. 8x is out of its reach | [simd-kernels](simd-kernels.md) |
| Three origins | Each origin is partly idle and sleeps between barrier rounds. In `handshakes`, system calls take 13% and answering peers 8%, and the TLS library runs slower after each sleep. `mixed` includes filling three memory caches (27% of a short run). A longer interval, pinning and huge pages gained nothing. With one edge's load per origin, on Zen 3, `4k` gives 3.28x, `handshakes` 1.78x and `mixed` 1.97x. `large-files` with HMAC-SHA256 was not profiled | [small-requests](small-requests.md), [read-barrier](read-barrier.md) |
| Eight cores at the edge | With five workers, BBR's pacing timers take 15%, and encryption and page zeroing take 40 to 60% longer per byte. Separate edge processes lose nearly as much. Writes of 1 MB gain 6%; this kernel has no `fq` | [edge-socket-writes](edge-socket-writes.md) |
| `edge-disk` | The copy from the page cache 11%, its checksum 5%, opening the file 4%. Long-lived mappings reach 2.10x, or 1.68x with the checksum at each use, but can block a worker or raise SIGBUS | [edge-cache](edge-cache.md) |
