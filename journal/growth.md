# Growth curves on one machine

## Problem

Linear growth with workers had never been shown, because `splitkey-load` needs about 900 µs of CPU time per handshake, and ran out of cores first.

## A cheaper client

`experiments/growth/client.c` is a TLS 1.2 client whose X25519 public key is the base point. The shared secret is then the server's own public key, so the client does no curve arithmetic while the origin does all of its own.
It skips the certificate, and checks Finished, every MAC and every body. A handshake with one request costs it about 200 µs, mostly in the kernel. Replaying a recorded handshake was rejected: it fails at Finished, before any request.

## Curves

An idle Zen 3 guest with 32 CPUs; LTO builds of commit 06b2090b, and for the second attempt with the fix of B470. [performance.md](../docs/performance.md#growth) has the summary. A shape such as `1x4:2x5:2048` is
1 origin of 4 workers, 2 edges of 5 workers and 2,048 connections. Rates are thousands per second, as the median (range) of three runs of 1.5 or 2 s.

| `handshakes` | Rate | Origins: cores; µs each | Edges: cores; µs each | Refused per second |
|---|---|---|---|---|
| `1x1:2x5:2048` | 7.1 (6.4-7.1) | 1.0; 143 | 1.7; 253 | 3,000 |
| `1x2:2x5:2048` | 13.9 (13.0-14.8) | 2.0; 144 | 3.0; 213 | 2,200 |
| `1x4:2x5:2048` | 27.8 (22.7-29.8) | 4.0; 142 | 5.4; 193 | 14,000 |
| `1x8:2x5:2048` | 39.4 (39.0-41.6) | 5.6; 141 | 6.9; 174 | 10,000 |
| `1x12:1x1:2048` | 9.7 (7.2-10.6) | 1.0; 103 | 1.0; 100 | 2,200 |
| `1x12:1x2:2048` | 18.1 (16.9-18.1) | 2.0; 111 | 1.9; 106 | 0 |
| `1x12:1x4:2048` | 29.6 (29.4-30.4) | 3.8; 127 | 3.8; 128 | 0 |
| `1x12:1x8:2048` | 51.0 (41.8-53.9) | 7.0; 137 | 7.1; 140 | 0 |
| `3x1:2x5:2048` | 17.9 (17.5-19.5) | 3.1; 174 | 4.1; 230 | 0 |
| `8x1:2x5:2048` | 43.0 (40.3-44.5) | 8.1; 187 | 7.9; 195 | 0 |

| `requests` | Rate | Origins: cores; µs each | Edges: cores; µs each | Refused per second |
|---|---|---|---|---|
| `1x1:3x4:1024` | 95 (80-97) | 1.0; 10.6 | 3.6; 38 | 0 |
| `1x2:3x4:1024` | 194 (183-197) | 2.0; 10.4 | 6.3; 33 | 0 |
| `1x4:3x4:4096` | 288 (285-300) | 3.7; 12.8 | 10.0; 34 | 0 |
| `1x4:3x4:8192` | 244 (242-262) | 3.9; 15.8 | 9.4; 38 | 6,800 |
| `1x8:3x4:4096` | 301 (290-313) | 3.8; 12.7 | 9.8; 32 | 0 |
| `8x1:3x4:4096` | 313 (293-320) | 4.9; 15.5 | 9.2; 29 | 0 |
| `1x8:1x1:1024` | 51 (50-55) | 0.5; 9.1 | 1.0; 19 | 0 |
| `1x8:1x2:1024` | 104 (95-105) | 1.1; 10.0 | 2.0; 19 | 0 |
| `1x8:1x4:4096` | 176 (164-181) | 2.0; 11.6 | 4.0; 23 | 0 |
| `1x8:1x8:4096` | 279 (258-288) | 3.4; 12.2 | 7.9; 28 | 0 |

| `pipelined`, 8 deep | 1 worker | 2 | 4 | 8 |
|---|---|---|---|---|
| `1xN:3x4:2048` | 91 (87-92), refusing 82,000 connections a second | 223 (217-225) | 442 (433-447) | 612 (582-637) |
| `1x12:1xN:2048` | 138 (130-144) | 262 (245-282) | 506 (473-509) | 813 (809-841) |

A closed loop of 2,048 clients overloads a small origin, which then refuses for `handshakes` or `tag_work`, and the edge resets further clients. They return after 10 ms.

## What bends

| Bend | Cause | Action |
|---|---|---|
| 14,940 handshakes a second on an edge of 2, 4 or 8 workers | [B470](bugs/b470-closed-connections-count.md): closed connections counted for up to 1 s | Fixed. The same shapes now give 18, 30 and 51 thousand, with four times the connections |
| 170 to 190 thousand requests a second on 4 or 8 origin workers, with every thread half idle | The benchmark. A busy origin reads its links every 4 ms, so 1,024 connections make at most 256 thousand requests a second, and 128 made 34 thousand | 4,096 connections |
| An origin of 8 workers uses 6 behind 2 or 3 edges | A link goes to shard `(edge index + the edge's link count) % workers`. Two edges with 5 links each therefore cover shards 1 to 6 | Not changed. With at least as many edges as workers, every shard has links |
| Each request costs 25 to 50% more with 8 workers than with 1 | The profiles with 1 and 8 workers have the same leading symbols in about the same shares, and no contended lock. Probably the guest's CPUs share cores and caches: 25 to 27 are busy | None |
| About 300 thousand requests a second | The machine: clients use 13 CPUs, and edges 10. An edge spends 36 to 42% of its time in `_raw_spin_unlock_irqrestore`, probably waking the local clients | Needs separate machines |

X25519 and ECDSA are 40% of an origin's handshakes on this CPU, which lacks AVX-512 IFMA. HMAC is 11 to 15% of its requests, and compressing response heads 7 to 10%.

B470's fix has no clear effect on the CPU time of `small-files --scale 0.25`, in five alternating rounds. µs per request without and with it: origins 304 (291-326) and 323 (294-336) at light load, 140 (132-158) and 129 (122-131) at heavy load;
edges 257 (249-273) and 277 (251-284), 132 (126-132) and 127 (119-134).

## Downloads

`ORIGIN_CPUS=0-15 ORIGIN_SETTINGS="workers=16 tagging.memory_cache_size=6GiB" scripts/benchmark-tags 1 4GB --clients N --client-rate 500kB --links 240 --ramp 12s --warmup 35s --duration 8s`, one run each, both MACs. No content moves.

| Downloads | Drained GB/s | Tagged GB/s | Origin cores | Tagged GB per CPU-second | Stalls and refusals |
|---|---|---|---|---|---|
| 2,500 | 1.25 | 1.80 | 0.69 | 2.59 | 0 |
| 12,500 | 6.23 | 7.57 | 2.36 | 3.21 | 0 |
| 62,500 | 31.3 | 65.9 | 15.7 | 4.19 | 0 |

The last origin was still building its outage reserves with all spare time, so 65.9 GB/s is its capacity. The design target of 62,500 downloads at 10 Mbit/s needs 78 GB/s; that rate was not run.

## Commands

| Row of the manual | Command |
|---|---|
| Requests and handshakes | `experiments/growth/run UNIT SHAPE...` |
| Tags: 3.25 (3.06-3.76), 7.12 (7.02-7.79), 15.7 (15.0-17.4) and 30.7 (28.6-35.2) GB/s | `ORIGIN_CPUS=0-7 ORIGIN_SETTINGS="workers=8 tagging.memory_cache_size=4GiB" scripts/benchmark-tags 1 1GB --clients 200 --modes sha256 --duration 4s`. Why more cores each tag more was not examined |
| Edge: 2.29 (1.71-2.32), 3.88 (3.75-4.01), 6.94 (6.81-7.01) and 11.8 (9.74-11.9) GB/s | `bench large-files --only splitkey --workers 8 --edge-set relay.workers=N -- --batch-records --threads 16 --clients 64 --duration 2s`. [edge-socket-writes.md](edge-socket-writes.md) has an earlier profile of this bend |
| Edges: origins' 188 (183-204), 222 (220-228) and 258 (251-343) µs | `bench-deployed small-files --scale 0.1 --origins 8 --edges N --workers 2 --duration 3s --phases warm-4000 --edge-set cache.memory_size=32MiB` |
| Idle edges | `scripts/benchmark-fleet-size --edges N --seconds 12`, the three fleets at once on 16 CPUs |
