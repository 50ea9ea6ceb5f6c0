# The edge on daily traffic

## Problem

The edge had been tuned with one pinned worker. With four unpinned ones on [daily traffic](benchmark-method.md), it gave 0.8 times plain nginx's bytes per CPU-second on small files
at light load and 1.1 at 5,000 requests a second. Clients were spread evenly, so each event woke a worker with cold caches, and most also a second one for the hand-over.

## Placement

A new client goes to the lowest worker index that is under half busy. A connection never moves, so two things guard against a burst of fast clients on one core:
the other half, and a leaky bucket of the work that new clients are expected to bring, which is the workers' busy time per client so far.

| Option | Verdict |
|---|---|
| A limit on a worker's connections | Idle and distant clients hold thousands of connections that need no CPU time, so it would spread real traffic and concentrate only a benchmark's |
| Utilization alone | It lags by 100 ms, in which a CI fleet has connected |
| Moving connections, or other threads writing for a busy worker | Not built. A connection's frames arrive on its worker's link |
| **Utilization and expected work** | Chosen. After small files alone, about 13 simultaneous downloads can share a worker until they end |

## Result

`splitkey-load bench-deployed TRAFFIC --scale 0.4 --duration 4s --phases cold-light,warm-light,warm-medium`, with the four kinds of traffic side by side on an idle 32-core Zen 3 guest.
Cells are edges to plain nginx (conda-forge's build), medians of three runs without LTO; single runs differ by up to 20%. The middle figure is the new build with clients spread evenly,
so the last step is placement's own gain. The first step includes the concentration on one origin, and the small changes below.

| Commit ea16a861; spread; placed | Cold | Warm, light | Warm, medium | Target, warm |
|---|---|---|---|---|
| `packages` | 0.67; 0.58; 0.68 | 1.21; 1.28; 1.29 | 1.55; 1.64; 1.71 | 1.9 |
| `images` | 0.57; 0.53; 0.60 | 1.01; 1.15; 1.24 | 1.25; 1.38; 1.50 | 2 |
| `small-files` | 0.72; 0.78; 0.86 | 0.94; 1.00; 1.21 | 1.13; 1.25; 1.84 | 2 |
| `long-tail` | 0.38; 0.39; 0.42 | 1.10; 1.19; 1.24 | 1.43; 1.58; 1.73 | 1.4 |

Only the long tail at medium load meets its target, and no cold figure reaches 1. Against ea16a861, no median of the sessions' p50 or p99 rose by more than 10%, and those of the cold long tail fell by a quarter or more.
Placement itself raised the p50 of small files at medium load from 15.6 to 18.7 ms (17.9 at ea16a861), probably because a busier link engages the origin's input interval and the edge's deferral.

## Other changes

| Change | Own gain |
|---|---|
| One control thread instead of four | Its context switches halve, and its CPU time falls from 19 to 12 µs per request at 1,000 requests a second |
| A closing client's last credit waits for another link write | One write less for each connection over 64 KiB; not timed |
| The AVX-512 CBC kernel prefetches four lanes before each block, 512 bytes ahead into L2, and its output too | 9.9 instead of 7.1 GB/s from memory on Emerald Rapids (`kernel_throughput`). The same change cost the AVX2 kernel 15% on Zen 3, and a similar one had lost on Zen 5, so only Intel CPUs use it |
| No `array::map` in the AVX2 kernel | 5.4 instead of 1.2 GB/s in builds with 16 codegen units and no LTO, where it was not inlined. Release builds were not affected, but earlier figures "without LTO" on Zen 3 may be |

## Distance to the roofline

Profiles of warm edges on Emerald Rapids, on a busy machine:

| Cost | Measured | Limit |
|---|---|---|
| Per byte | About 0.8 ns: socket pages 29% (17 zero them, for `init_on_alloc`), CBC 24%, TCP with the receiver's side 13%, pacing timers 8% | About 0.47 ns, against nginx's 0.93. So 1.9 times needs everything else to be free |
| Per request | Two wake-ups: the request and its tags | The same two. nginx has one |
| Per connection | Four wake-ups for TLS 1.2, and one for the close | nginx has two and one, and the handshake's cryptography |
| Per wake-up at light load | About 50 µs. No function of the edge has 2%; waking the peer and sleeping have 20% | 2 times nginx allows 370 µs for a session of nine wake-ups, or 40 µs each |
| Per filled byte | Receiving, AEGIS, BLAKE3, a new page, the disk's checksum and copy; all twice if it passes an owner | More than nginx's whole cost per byte, so a phase in which 27 to 69% of the bytes miss cannot reach 1 |

On guests that return free memory to their host, first use of pages is another 30 to 40% of a cold edge.

## Tried, and not kept

| Candidate | Evidence |
|---|---|
| `MSG_ZEROCOPY`; `vmsplice` from a ring of 32 MiB | 1.6-1.7 and 2.2-2.6 GB per CPU-second in a loop, against 2.3-2.5 for `send`. Loopback copies the former, and writing into cold memory costs what the copy did. A network card might differ |
| Up to 2 MiB unsent for fast clients | No fewer context switches on `images`, where index polls cause most |
| The code in huge pages, through a preloaded library | 0.77 against 0.81 on small files, within the noise |
| One fill thread instead of two | Cold long tail: 0.38 against 0.30, with a third fewer context switches, since tokio wakes a second thread for each task from another thread. It would limit a large edge's fill to one core. Next to try: small fills on a thread of their own, with the others as overflow |
| A gateway skips the regional owner and becomes the holder | Not built. By calculation it saves a fifth of a cold edge's time at 1.5 edges per segment, and costs the origin a redirect for each further edge |
