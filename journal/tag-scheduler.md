# Tag scheduler

## Problem
Tagging one connection at a time gives about 4 GB/s per core with HMAC-SHA1 and reads the content once per connection. Tagging a window for 16 connections together gives 11 GB/s and one read (simd-kernels.md). But clients arrive at different times and read at different rates, so they never ask for the same window at the same moment.

## Design
Tags are 0.12 to 0.2% of the content, so an edge can buffer them far ahead of the client.

- A download whose reserve at the edge runs low starts a *sweep*. Every download whose cursor the sweep reaches follows it, as far as its own lookahead allows. They end at one cursor, so their next sweep is shared from its start. No timer delays work to form a batch.
- A sweep is a series of 1 MiB tasks, each with its own sequence numbers, so one blob spreads over all cores. The worker reorders the results.
- Literals and ranges up to 2 MiB never enter the scheduler: the worker tags them, batched across connections.

A periodic sweep of each blob with 256 MB of lookahead was the starting design. It was not built, because the kernel needs groups of only 16, which demand-driven sweeps reach with 17 MB.

## How far to run ahead
The real scheduler on a virtual clock (`tagging/tests/scheduler.rs`): clients at random offsets of 4 GiB images at 0.3 to 2.2 MB/s, seconds 120 to 180, with the reserve of that time (1 MiB + 1 s). Cells give connections per scanned window, and MB tagged ahead per client.

| A leader seeks | Followers run ahead by, in mean distances between clients | 10,000 clients, 1 image | 2,000, 1 image | 25,000, 20 images |
|---|---|---|---|---|
| nobody | 0 | 6.6; 8 | 2.3; 7 | 1.9; 7 |
| nobody | 32 | 18.6; 18 | 8.1; 56 | 7.4; 72 |
| 32 members | 32 | 15.6; 18 | 9.2; 57 | 9.2; 77 |
| 32, and a follower continues the sweep while 16 remain | 32 | 15.0; 18 | 8.4; 57 | 9.8; 80 |
| **16** | **32** | **19.2; 17** | **17.5; 52** | **16.8; 70** |
| 16 | 64 | 25.7; 28 | 25.4; 82 | 19.6; 77 |

Wrong guesses: seeking more members should share more, but it halves the sharing, probably because the leader outruns its followers' reach and finishes alone. Letting a follower continue the sweep, which imitates the periodic design, gained nothing.

The cost is that tags run ahead of delivery while lookahead grows: with 20 images, 1.5 bytes were tagged per byte drained in the first 30 s, and sharing passed 10 only after a minute. A short benchmark sees this as waste (or, if its clients live off tags from the warm-up, as a gain), so read every figure beside its tagged/verified ratio. Lookahead never exceeds 4 MiB plus the bytes drained, which bounds what an abort wastes.

## Order and fairness
- A sweep keeps its priority until it ends. Interleaved sweeps would not reach each other, and sharing would collapse exactly under overload. A simulated origin with 64% of the capacity that unshared work needs serves all its clients.
- Pure deadline order was the first version. At saturation every fast client has a sweep of about 2 s of its rate queued, so by calculation a package waits that long and the origin looks overloaded. The priority is now the deadline plus the refill's duration at 100 Mbit/s.
- Once a deadline is missed, the edge with the least work goes first. Beside 16,000 connections with false credits, a simulated honest edge keeps over 97% of its demand, and only the faulty edge is marked overloaded.

## Wake-ups
128 KiB costs 10 to 30 µs to tag, about as much as waking a thread and writing to a link. With 32 MiB files, the worker thread had 18% of the origin's samples although it hashed almost nothing. Six alternating runs on a busy machine, origin GB per CPU-second with HMAC-SHA1; the ranges overlap, and the changes within a row were not measured separately:

| Build | Median (range) |
|---|---|
| First version with SIMD kernels | 2.92 (2.62-3.70) |
| + faster transposition; tags wait for the next credit unless needed; a burst under 1 ms stays on one thread | 3.21 (2.78-3.49) |
| + only the next 1/16 of the reserve wakes the worker; no urgent credits once a range is fully tagged | 3.76 (2.93-4.56) |

Later, consecutive tasks of one download were made to share a wake-up for up to 4 ms. On `large-files` that cut the worker's wake-ups from 590 to 390 a second, but its share of the CPU stayed at 13% and the origin's efficiency was 0.96x (0.93-0.99) together with the second queue. The guess that wake-ups were most of the worker's cost was wrong; its profile is flat.

## Failures
- A blob was unpinned at its last tag. An edge fetches content up to a lookahead later, so garbage collection reset a download. Pins now last until the credit.
- A new download got at least 2 MiB of tags. When 25,000 clients of 25 kB/s arrived in 20 s, an origin with one bulk thread saturated on tags needed minutes later: 94,279 requests failed. With 1 MiB, all were admitted with no 503 (6,770 handshakes were still reset and retried). By calculation, that costs files above 2 MiB about 0.6 origin round trips.

## Content that is not in memory
See [verified-loading.md](verified-loading.md).

## Measurements on a quiet machine
Commit e5edef9, 32-core AMD EPYC guest, loopback. Median (range) of 3 runs unless marked.

| Row | Figure | Target |
|---|---|---|
| Eight origin cores against one | 8.1x (8.1-9.3): 24.1 GB/s tagged (22.7-24.3) against 2.99 (2.45-2.99) | 6.5x, met |
| Package p99 beside images, at 100% origin CPU | 2.65x (2.27-2.90): 9.73 ms (9.34-9.73) against 3.52 (3.36-4.29) | 2x at 80% CPU: exceeded at 100%, not measured at 80% |
| Hot image, origin (one run) | 3.20 GB per CPU-second against nginx's 0.867: 3.7x | 8x, MISSED |
| Hot image, edge (one run) | 2.38 GB per CPU-second: 2.7x | 2x, met |
| First byte p99 at 100 ms, beside cold images | 107.5 ms (106.5-107.5); packages alone 104.4 (104.4-105.5) | 110 ms, met |

The package run was meant to use 80% of eight cores but saturated them at 17.5 GB/s (17.2-18.0) of 42 offered, with 15,472-19,524 refused or closed connections and stalls of 5.2-5.3 s.
The hot-image run had 2,624 503s and a longest stall of 13.1 s (nginx: 7.3 s). Its tagged/verified ratio was not captured.

The busy development machine gave much more at commit 73df804: 89-104 GB/s on eight cores, and 10.2x for the hot image. Neither was reproduced. The cause is not known: a different CPU, less sharing between connections and a regression were not ruled out.

```sh
# Eight cores; for one, ORIGIN_CPUS=24 and workers=1.
ORIGIN_CPUS=24-31 ORIGIN_SETTINGS=workers=8 tools/tag-load/run-local 1 2GB --clients 200 --modes sha1 --sample-interval 1000 --warmup 4s --duration 5s
PACKAGE_RATE=500 ORIGIN_CPUS=24-31 ORIGIN_SETTINGS=workers=8 tools/tag-load/run-local 1 2GB --clients 10000 --client-rate 4.2MB --links 64 --sample-interval 1000 --ramp 8s --warmup 15s --duration 12s
scripts/benchmark hot-image --edges 2 --rounds 1 -- --warmup 35s --duration 15s
cargo bench --workspace --bench origin -- wide-area
```

## Was the 3.7x a regression?

No. With the code of d719efd, the Zen 5 development machine gave 13.0x and 13.2x on the hot image (11.5 and 12.0 GB per
CPU-second, 1.02 tagged bytes per verified byte, no refusal, longest stall 0.3 s). The other machine's 3 GB/s per core
matches the SHA-NI kernel, which has no shared schedule, but nobody recorded its CPU flags. The next section explains its refusals.

## Stalls and refusals on a slow origin

`hot-image` with the bulk thread sharing its core with three busy loops reproduced the symptom: 7,272 503s and a 21 s
"stall". The load generator counts the waits for `Retry-After` (1 to 5 s each) as a stall, so that figure does not show
that an admitted download stalled. The simulation, which has no refusals, then found three faults.

1. **New downloads followed sweeps for their whole initial lookahead of 4 MiB.** 10,000 arrivals in 12 s caused 45 GB of
   tags before any client read. That produced the refusals, and part of the scale test's waste.
2. **Late sweeps kept adding full lookahead.** At saturation some downloads were tagged a minute ahead while others had
   nothing. These stalls were real, and up to 38 s long.
3. **A fast download's priority was delayed by its whole refill,** up to 20 s. Beside 100 slower ones it stalled for
   18 s. The delay is now at most 5 s.

Wrong guess: that sweeps aged while a link was paused. They do, but none of these cases pauses a link, and such a
link's clients really are late.

Cells give the longest stall in seconds, and the share of demand served in the last interval. Clients read 1.25 MB/s.

| | 2,000 clients, 60% of the capacity needed, no gain from sharing | 25,000 on 20 images, too little capacity | The same, enough only with sharing | 10,000 on one image, 5x overload |
|---|---|---|---|---|
| Before | 28; 69% | 37; 64% | 14; 100% | 38; 25% |
| Lookahead of 1 MiB + half of the drained bytes | 22; 65% | 24; 64% | 7.3; 100% | 22; 25% |
| + shrinks to the refill at 4 s of lateness | 4.1; 66% | 5.2; 47% | 3.5; 98% | 16; 20% |
| Shrinks to what is due at 2 s | 2.3; 66% | 2.6; 49% | 2.1; 97% | 7.7; 18% |
| **Shrinks to what is due at 4 s, final growth rule** | **3.9; 66%** | **4.2; 55%** | **3.4; 99%** | **8.0; 19%** |

With 2 s the lateness seldom reached the overload threshold, so a saturated origin would have kept admitting. The price
of short stalls is less sharing at saturation: up to a quarter of the throughput, until refusals reduce the load.

With real processes, one run each: the reproduction had 145 503s instead of 7,272. `tag-load` with 10,000 SHA-256 clients
on one core had a longest stall of 3.4 s instead of 8.3, at 3.8 GB/s instead of 4.2.

Two limits remain. A round gives each download at least one task of up to 1 MiB, so it lasts 10 s once the capacity per admitted
download falls to about 100 kB/s. And the capacity that counts is the edge's fair share.

## Lookahead that is never used

The scale test tagged 2.0 TB for 1.16 TB delivered. The first two columns simulate it: 25,000 clients of 30 kB/s for 210 s.
The cost counts a scan as two tagged bytes.

| Lookahead for sharing | Tagged per drained byte | Cost per drained byte | Connections per scan, 20 images, third minute |
|---|---|---|---|
| 4 MiB + drained (before) | 1.79 | 2.81 | 15.9 |
| 1 MiB + drained | 1.56 | 2.24 | 16.1 |
| 1 MiB + drained / 2 | 1.43 | 2.15 | 10.0 |
| 1 MiB + drained / 4 | 1.33 | 2.11 | 5.6 |
| **1 MiB + drained, the first 16 MiB counting half** | **1.43** | **2.15** | **15.5** |

Less lookahead wastes fewer tags but saves almost no CPU, because groups shrink. The chosen rule moves work from the arrival
to the first minute, so `hot-image` needs a longer warm-up: from second 35 to 55 the simulation tags 1.18 bytes per byte.

`mixed` showed 1.1 to 1.2 tagged bytes per byte only because reserves were still filling after its warm-up of 1 s. With
`--warmup 12s --duration 20s` the ratio is 1.00 before these changes and 0.99 after them (one run each).

## Packages beside images

Packages never enter the scheduler, but their worker competes with bulk threads for a core. One origin on 4 cores of a
shared machine, 77 to 93% busy with 5,000 `tag-load` clients; the bulk threads' policy changed every 4 s. Package p99 in
ms, median (range) of three; the rows are separate runs, whose unloaded values were 5 and 7 to 8.

| Default | Nice 5 | Nice 19 | `SCHED_IDLE` | 20 ms time slice | Nice 5 and that slice |
|---|---|---|---|---|---|
| 10.4 (8.2-10.8) | 7.6 (7.4-7.8) | 8.5 (6.1-8.6) | 7.2 (5.8-8.3) | | |
| 9.0 (8.6-9.7) | 7.2 (6.9-7.7) | | | 10.0 (8.7-10.8) | 8.1 (6.1-8.2) |

Nice 5 was chosen: the stronger settings gain no more, and would let a flood of handshakes starve admitted downloads.

With it, six more intervals of 8 s at 73 to 83% gave 1.21 to 1.53 times the unloaded p99, which was 4.4 and 5.3 ms in
their two runs. These and the table above come from a variant of `run-local` that repeats the measurement.

## On an idle Zen 3

This CPU has no AVX-512. Eight origin cores, 10,000 `tag-load` clients of 1.5 MB/s with both MACs, three alternating runs.

| | e12f600 | ecf0f5e |
|---|---|---|
| Tagged GB per CPU-second | 2.24 (2.10-2.31) | 3.30 (3.26-3.51) |
| Origin CPU | 85-93% | 59-62% |
| Longest stall | 0.5-1.6 s | none |
| Package p99, to its unloaded value | 1.80x (1.72-1.97) | 1.78x (1.48-1.79) |

So the lower priority showed no gain here, and the new code was not measured at 80% on this machine.

## Release day at its real rate

### Starvation by fairness

On a cluster with more demand than capacity, some admitted downloads got no tag for 30 s. Every overload simulation had used one or
two edges. With 36 edges of uneven sizes it reproduced at once: late sweeps ran in the order of the work that each edge had received,
most of which is received as a follower. A large edge was thus always ahead, never ran a sweep, and those of its downloads that no
other sweep passed waited indefinitely.

Simulation, 8,000 clients of 1.25 MB/s at random offsets of 4 GiB, arriving over 40 s; capacity 8 GB/s, with a scan costing three
members. Cells give the share of demand served, members per scan and the longest stall.

| | Seconds 40 to 70 | Seconds 70 to 130 |
|---|---|---|
| By edge only | 59%; 8.5; 61 s | 67%; 18.9; 121 s |
| Every second task goes to the most overdue sweep | 57%; 7.0; 3.6 s | 64%; 11.3; 3.5 s |
| + late leaders still go up to 8 MiB to reach others | 55%; 6.8; 6.7 s | 61%; 8.9; 6.9 s |
| + nobody's lookahead shrinks | 61%; 11.5; 10.4 s | 66%; 23.8; 11.2 s |
| **A quarter of the bytes go to that sweep; only the leader's lookahead shrinks** | **62%; 12.0; 3.6 s** | **66%; 19.2; 3.5 s** |

Wrong guess: that late leaders should keep seeking members. That doubles the stalls and shares less. Young downloads still share
little, because their lookahead is bounded by what they have read.

### Even reserves

A sweep used to build a whole reserve, so on a busy origin some downloads had two minutes and the rest 3 s. A takeover needs a few
seconds for all of them. Each optional sweep now at most doubles its leader's tags. Ten seconds after the last of 25,000 simulated
arrivals, 95% had 8 s of tags, against 80%.

The reserve stays at two minutes. It costs nothing once it is full, except for aborted downloads, and the margin over a 60 s outage
covers changes of rate and TCP's backoff on kernels before 6.15. The 1.14 to 1.41 tagged bytes per delivered byte of the first
full-size runs are what filling it takes in a run of a few minutes.

### Larger groups

Only members with the same MAC share a message schedule, so a group of 16 was two of 8. Members per scan in the simulation's steady state:

| Most members; sought; reach | 25,000 clients | 2,000 | 10,000 on 8 images |
|---|---|---|---|
| 48; 16; 32 | 20.6 | 14.9 | 15.7 |
| **64; 24; 64** | **34.1** | **30.8** | **27.7** |
| 64; 32; 256 | 44.3 | 40.7 | 23.8 |
| 64; goals rounded to a grid of 32 distances; 64 | 33.5 | 33.2 | 29.6 |

The grid gains nothing over seeking. The longest reach tripled the stalls near saturation. With real processes at a quarter of the size,
run side by side, the chosen row tagged 8.6 to 9.2 GB per CPU-second against 8.4 to 8.8. Its profile: 75% hash rounds, 9% message schedule
and unshared hashing, 11% the workers, 5% the rest of the tagging threads.

### Shared writes and mass attaches

A task serves downloads of many links, and caused a write to each. Tags that the edge does not need before its next credit now wait
for the link's next write. Three runs side by side at a quarter of the size: 9.13, 9.34 and 9.44 GB per CPU-second, against 8.69, 9.24
and 9.25. When all 6,250 downloads of those two workers then attached at once with a second of tags, the longest stall was 0.16 to 0.51 s.

```sh
ORIGIN_SETTINGS="workers=2 tagging.outage_reserve=30s" scripts/benchmark-tags 1 1GB --clients 6250 --client-rate 1.25MB \
    --links 150 --sample-interval 2000 --ramp 10s --warmup 48s --duration 12s --intervals 2 --attach-after 61s
```
