# Emulating a wide-area network on one machine

## Problem

The first wide-area figures needed seven machines and a quarter of an hour per run, which is too slow for trying designs. The development kernel has no netem.

## Options

| Option | Result |
|---|---|
| A TCP proxy that delays bytes | Rejected without a run: each half has a round trip of microseconds, so handshakes, slow start, pacing and loss recovery all vanish |
| vde's `wirefilter` | Not tried. It takes two processes and two tap devices per link, and delays by host instead of by pair |
| A TUN forwarder in Rust, one packet per segment | Not built: 50 MB/s over three hops is 150,000 packets a second, and a build step besides |
| A TUN forwarder in Python that accepts segmentation offload | Chosen. A read returns up to 44 segments, so a whole run takes about one core |

With offload, dropping a packet would drop up to 44 segments at once. The forwarder therefore draws loss per segment and cuts the packet around each lost one.

## Does it match real machines?

Commit 0bbc685, 3 origins in eu, seconds. Separate machines have MTU 1500 and BBR. One run each, and the emulating machine had a load average of 25.

| Job | Emulated: splitkey, nginx edge | Separate machines: splitkey, nginx edge |
|---|---|---|
| apt, cold | 75.5, 17.5 | 76.1, 17.3 |
| apt, warm | 6.57, 2.87 | 6.47, 2.79 |
| 50 small packages, warm | 6.29, 0.93 | 6.20, 0.83 |
| One package, warm | 0.399, 0.086 | 0.392, 0.084 |
| Image, cold | 10.4, 9.63 | 9.58, 9.43 |
| Image, warm | 6.08, 5.50 | 3.85, 3.40 |

Only the last row differs: real paths carried 45 to 80 MB/s, depending on the pair of machines, and the emulated ones carry 50. A faster path makes the fixed cost of the handshake weigh more in a ratio.

## Cold runs

A cold run needs empty caches on nine edges, and the client's machine cannot restart them. Publishing a fresh copy of every file for each cold run would avoid restarts, but it triples the data and leaves the peers' connections warm. Instead a *round* is one command on all machines: edge machines restart their edges with empty caches, and the client's machine waits 8 s and runs each job cold and then warm. Each job's files end with an archive member that names the job, so no job warms another.

## Mistakes

- RPM files differed between machines, because rpmbuild records times and the host name, and the check of the downloads failed on the first run on separate machines. Comparing only the end of the payload did not help, since its checksum covers the times. The build is now reproducible.
- Running two rounds from one shell command let the edges' machines restart twice before the client had begun, so the second "cold" run was warm. A cold run that fills nothing is now an error.
- With `/dev/null` as its status file, apt locked `/dev/lock-frontend`, and concurrent benchmarks collided.
- Two fleets in one emulation doubled the cold apt time of both (13 s against 6 s). The probable cause is that their edges pad their connections at the same moment, on the same paths. Compare two builds that pad in separate runs.

## Figures at commit 8166834

Seconds at commit 8166834, as the median (range) of three alternating rounds of the benchmark, with default settings except `fill.nearest_site_limit = "4 MiB"`. Each layout ran on seven virtual machines (AMD EPYC Zen 5, 2 or 3 cores, BBR, MTU 1500, tunnelled network), with the client limited to 400 Mbit/s. Release 0.2.0 ran at the same time on seven others. "Cold" means that no edge has ever had the file. Bold figures miss their target.

### Three origins, 100 ms from the edge

| Job | splitkey | `nginx-edge` | Ratio | Release 0.2.0, and its ratio |
|---|---|---|---|---|
| apt, cold | 8.07 (7.61-10.4) | 17.1 (16.9-17.3) | 0.47 | 7.05, 0.41 |
| apt, warm | 3.98 (3.95-4.04) | 2.93 (2.92-2.94) | 1.36 | 3.92, 1.34 |
| 50 small packages, cold | 6.45 (6.41-6.54) | 8.12 (8.07-8.18) | 0.79 | 11.8, 1.38 |
| 50 small packages, warm; floor 5.77 | 6.02 (6.01-6.21) | 0.70 (0.70-0.77) | 8.6 | 6.14, 8.3 |
| One package, cold | 0.42 (0.41-0.60) | 0.20 (0.20-0.21) | 2.1 | 0.53, 2.5 |
| One package, warm; floor 0.34 | 0.39 (0.38-0.41) | 0.08 (0.07-0.08) | 5.0 | 0.39, 5.3 |
| Image, cold | 6.87 (6.71-7.73) | 9.23 (9.12-9.45) | 0.74 | 6.59, 0.71 |
| Image, warm | 6.15 (6.06-6.16) | 5.69 (5.68-5.72) | 1.08 | 6.15, 1.09 |

### Two origins on each of three continents, the nearest 20 ms from the edge

| Job | splitkey | `nginx-edge` | Ratio | Release 0.2.0, and its ratio |
|---|---|---|---|---|
| apt, cold; target ratio 1 | 5.83 (5.27-6.13) | 4.93 (4.91-5.56) | **1.18** | 11.0, 1.67 |
| apt, warm | 3.07 (3.07-3.32) | 2.94 (2.93-3.01) | 1.05 | 3.15, 1.06 |
| apt, other list, cold | 5.78 (5.26-7.39) | 7.35 (6.81-7.71) | 0.79 | 13.1, 1.73 |
| apt, other list, warm | 3.60 (3.53-3.65) | 3.27 (3.24-3.29) | 1.10 | 3.86, 1.10 |
| 50 small packages, cold | 2.19 (2.04-2.34) | 2.16 (2.15-2.20) | 1.02 | 3.48, 1.45 |
| 50 small packages, warm; floor 1.61 | 1.93 (1.81-1.94) | 0.80 (0.70-0.80) | 2.4 | 2.00, 2.4 |
| One package, cold | 0.16 (0.14-0.18) | 0.11 (0.09-0.12) | 1.52 | 0.19, 1.92 |
| One package, warm; floor 0.10 | 0.15 (0.14-0.17) | 0.08 (0.07-0.10) | 1.88 | 0.16, 1.88 |
| Image, cold | 6.53 (6.30-6.69) | 5.74 (5.72-5.77) | 1.14 | 10.1, 1.69 |
| Image, warm | 5.78 (5.78-5.91) | 5.69 (5.68-5.96) | 1.02 | 5.87, 1.01 |

## Figures at commit 20e0b57

Without LTO, on separate machines (Zen 5, 2 to 4 cores). Three runs at 100 ms; with regions four, and two of release 0.2.0.

| Job | splitkey | `nginx-edge` | Ratio | Release 0.2.0 |
|---|---|---|---|---|
| apt, cold | 6.13 (6.12-6.93) | 17.0 (16.9-17.2) | 0.36 | 6.94 (6.81-7.32) |
| apt, warm | 4.00 (3.97-4.03) | 2.92 (2.90-3.00) | 1.37 | 3.92 (3.91-4.00) |
| 50 small packages, cold | 6.35 (6.29-6.65) | 5.80 (5.76-5.94) | 1.09 | 11.4 (11.4-11.5) |
| 50 small packages, warm; floor 5.77 | 6.13 (6.07-6.35) | 0.72 (0.67-0.74) | 8.56 | 6.06 (6.02-6.12) |
| One package, cold | 0.41 (0.39-0.59) | 0.18 (0.16-0.19) | 2.28 | 0.52 (0.50-0.53) |
| One package, warm; floor 0.34 | 0.39 (0.37-0.41) | 0.08 (0.07-0.10) | 5.06 | 0.39 (0.38-0.41) |
| Image, cold | 6.26 (6.26-6.63) | 9.39 (9.07-9.69) | 0.67 | 6.50 (6.48-6.72) |
| Image, warm | 6.07 (6.00-6.83) | 5.68 (5.66-5.70) | 1.07 | 6.12 (6.00-6.24) |

| Job | splitkey | `nginx-edge` | Ratio | Release 0.2.0 |
|---|---|---|---|---|
| apt, cold | 3.60 (3.30-4.03) | 4.96 (4.70-6.38) | 0.73 | 7.07 (6.52-7.63) |
| apt, warm | 3.16 (3.04-3.37) | 2.95 (2.91-3.76) | 1.07 | 3.19 (3.04-3.35) |
| apt, other list, cold | 5.36 (4.47-6.52) | 7.63 (7.18-8.44) | 0.70 | 6.17 (6.15-6.19) |
| apt, other list, warm | 3.58 (3.51-3.61) | 3.26 (3.24-3.30) | 1.10 | 3.61 (3.54-3.69) |
| apt, cached on another continent | 5.17 (4.95-5.54) | 4.88 (4.65-6.58) | 1.06 | 4.58 (4.50-4.66) |
| 50 small packages, cold | 1.91 (1.83-2.20) | 1.93 (1.80-2.10) | 0.99 | 3.61 (3.57-3.66) |
| 50 small packages, warm; floor 1.61 | 1.86 (1.83-2.14) | 0.74 (0.69-0.90) | 2.50 | 2.02 (2.02-2.03) |
| One package, cold | 0.15 (0.15-0.18) | 0.10 (0.09-0.14) | 1.61 | 0.20 (0.20-0.20) |
| One package, warm; floor 0.10 | 0.16 (0.14-0.21) | 0.08 (0.07-0.14) | 1.95 | 0.15 (0.14-0.15) |
| Image, cold | 5.95 (5.79-59.5) | 5.76 (5.69-6.02) | 1.03 | 6.66 (6.39-6.93) |
| Image, warm | 5.90 (5.75-5.99) | 5.73 (5.67-6.00) | 1.03 | 5.77 (5.76-5.77) |

The image that took 59.5 s went through an edge whose machine had lost 131 CPU-seconds to its host, more than it had used. No fill connection had been busy for more than 12 s
in all, and the next run on the same machines took 5.88 s.

## Figures at commit ecc0806, beside release 0.2.0

On seven virtual machines (Zen 5), as above. Release 0.2.0 ran on the same machines, before or after.

| Job | splitkey | `nginx-edge` | Ratio | Release 0.2.0 |
|---|---|---|---|---|
| apt, cold | 6.23 (6.00-7.01) | 17.1 (16.8-17.3) | 0.37 | 7.08 (7.03-7.62) |
| apt, warm | 3.98 (3.97-4.08) | 2.95 (2.92-3.42) | 1.35 | 3.93 (3.90-3.98) |
| 50 small packages, cold | 6.39 (6.31-6.51) | 5.90 (5.87-6.41) | 1.08 | 11.6 (11.5-11.7) |
| 50 small packages, warm; floor 5.77 | 6.20 (6.14-6.22) | 0.71 (0.70-0.78) | 8.67 | 5.99 (5.98-6.04) |
| One package, cold | 0.48 (0.40-0.49) | 0.17 (0.17-0.17) | 2.83 | 0.50 (0.49-0.50) |
| One package, warm; floor 0.34 | 0.39 (0.38-0.42) | 0.07 (0.07-0.10) | 5.31 | 0.38 (0.38-0.39) |
| Image, cold | 6.36 (6.29-6.99) | 9.34 (9.07-9.67) | 0.68 | 6.61 (6.47-6.77) |
| Image, warm | 6.20 (6.08-6.21) | 5.68 (5.67-5.86) | 1.09 | 6.02 (6.00-6.14) |

| Job | splitkey | `nginx-edge` | Ratio | Release 0.2.0 |
|---|---|---|---|---|
| apt, cold | 3.58 (3.41-4.98) | 4.78 (4.55-5.31) | 0.75 | 6.51 (6.13-7.30) |
| apt, warm | 3.09 (3.09-3.16) | 2.95 (2.92-3.16) | 1.05 | 3.12 (3.11-3.24) |
| apt, other list, cold | 5.39 (4.68-6.47) | 7.45 (6.66-8.15) | 0.72 | 6.51 (6.31-6.73) |
| apt, other list, warm | 3.57 (3.47-3.58) | 3.26 (3.21-3.28) | 1.09 | 3.53 (3.53-3.54) |
| apt, cached on another continent | 5.59 (5.31-6.04) | 4.97 (4.59-6.95) | 1.12 | 4.81 (4.48-5.00) |
| 50 small packages, cold | 1.92 (1.88-1.95) | 1.85 (1.75-1.93) | 1.04 | 3.68 (3.15-3.70) |
| 50 small packages, warm; floor 1.61 | 2.09 (1.89-2.11) | 0.80 (0.68-0.99) | 2.61 | 1.85 (1.82-1.98) |
| One package, cold | 0.18 (0.14-0.19) | 0.09 (0.09-0.16) | 1.96 | 0.17 (0.17-0.19) |
| One package, warm; floor 0.10 | 0.15 (0.13-0.20) | 0.08 (0.07-0.12) | 1.92 | 0.15 (0.14-0.17) |
| Image, cold | 5.85 (5.82-5.94) | 5.70 (5.68-5.79) | 1.03 | 6.21 (6.04-6.62) |
| Image, warm | 5.81 (5.77-6.09) | 5.68 (5.66-5.68) | 1.02 | 5.78 (5.75-5.89) |

## Did warm serial requests get slower?

At commit ecc0806, separate machines gave 6.20 s against release 0.2.0's 5.99 s, and with regions 2.09 s against 1.85 s. Commit 20e0b57 had given 1.86 s against 2.02 s.
Both LTO builds then alternated in one emulation, with four warm runs per round, on otherwise idle machines:

| Layout | Runs of each | ecc0806 | Release 0.2.0 |
|---|---|---|---|
| `eu` | 24 | 6.11 (6.05-6.28) | 6.06 (6.04-6.11) |
| `spread` | 32 | 1.89 (1.85-2.18) | 1.88 (1.85-2.13) |

So most of the difference was noise. At 100 ms, half of the connections take about 1 ms longer per request; the cause was not isolated.

## Commit 06b2090b beside ecc0806

The manual's figures were of ecc0806 on separate machines, and release 0.4.0 had since changed the pipeline window and the congestion control. So both LTO builds ran in the emulation, three rounds each, six emulations at a time
on an idle Zen 3 guest. nginx took the same time beside both, within 1%, except for one package.

| Job | `eu`: 06b2090b | ecc0806 | `spread`: 06b2090b | ecc0806 |
|---|---|---|---|---|
| apt, cold | **6.41** (6.12-6.71) | 5.94 (5.90-6.27) | **4.31** (4.07-4.74) | 4.15 (4.01-5.07) |
| apt, warm | 3.81 (3.80-3.82) | 3.88 (3.86-3.94) | 2.98 (2.97-2.98) | 3.00 (2.94-3.01) |
| apt, other list, cold | | | 5.42 (5.38-6.74) | 5.44 (5.23-6.26) |
| apt, other list, warm | | | 3.49 (3.47-3.50) | 3.48 (3.44-3.50) |
| apt, cached on another continent | | | 6.03 (5.85-6.12) | 6.33 (5.81-6.70) |
| 50 small packages, cold | 6.31 (6.10-6.32) | 6.47 (6.47-6.49) | 1.97 (1.94-1.97) | 1.99 (1.99-2.02) |
| 50 small packages, warm | 6.04 (6.04-6.05) | 6.12 (6.11-6.12) | 1.89 (1.88-1.89) | 1.91 (1.91-1.92) |
| One package, cold | 0.387 (0.386-0.389) | 0.592 (0.591-0.595) | 0.145 (0.143-0.146) | 0.148 (0.147-0.152) |
| One package, warm | 0.385 (0.382-0.388) | 0.385 (0.383-0.389) | 0.149 (0.142-0.180) | 0.146 (0.143-0.158) |
| Image, cold | 6.07 (6.06-6.11) | 6.07 (6.07-6.07) | 5.72 (5.72-5.83) | 5.71 (5.70-6.39) |
| Image, warm | 5.97 (5.97-5.97) | 5.97 (5.84-5.97) | 5.57 (5.57-5.57) | 5.58 (5.58-5.59) |

Only cold apt is slower, by 8% and 4%, with overlapping ranges; the cause was not isolated. With regions, cold apt is slower in the emulation than on separate machines for every system (nginx 5.7 s against 4.8),
probably because the emulation limits every path to 400 Mbit/s and not only the client's.

Commit 780c4d24, in the manual, repeated that: 6.38 s and 4.51 s. Its ratio to nginx with regions, 0.79, is above the 0.75 of separate machines; the other 18 ratios are lower than there, or at most 0.02 higher.

## At 300 edges

`python3 scripts/scale run cold-tail` with `republish` beside it, on separate machines at the much earlier commit ecc0806: 8 origins at 4 sites, and 300 empty edges in 30 regions. Four regions are next to origins, 16 are 20 ms from them, and 10 are 95 or 120 ms away.
For 40 s, clients request 300 packages a second (Zipf, 1,000 packages), beside 2,000 image downloads at 10 Mbit/s and a publish every 10 s.

Each origin, and each region with its clients, had 8 virtual cores (Zen 4, MTU 60,000). Edges had one worker, 1 GiB of memory tier, no huge pages, and prefaulted memory.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Packages under 1 MB: p50, p99, ms | 65, 583 | 68, 1,885 | 61, 912 |
| p99.9; target 1.5 s | 1.19 s | **8.48 s** | **3.66 s** |
| Over 1.5 s, of about 10,750; on the worst machine | 5; 2 | 131; 119 | 69; 69 |
| Longest stall of an image download | 5.1 s | 10.4 s | 13.0 s |
| Origin fill, for a corpus of 5.5 GB | 5.8 GB | 5.8 GB | 5.7 GB |
| Origin share, at under 20 downloads per byte | 6.1% | 6.4% | 6.0% |

**Two of three runs miss the target.** In both, one region's machine needed about four times the CPU time that it had in the first. A region that lacks CPU delays its own clients, and image downloads elsewhere.
