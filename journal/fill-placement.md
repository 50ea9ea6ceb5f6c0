# Fill that knows distance

## Problem

With origins 100 ms away, a small cold file took 490 ms longer than a warm one. Its global owner was any edge of the fleet, which asked any origin,
over connections that were new and in slow start. apt keeps 10 requests in flight, so each 100 ms of a fill added 1.3 s to 135 packages.

## Where the owner is

`experiments/fill-placement`: 30 regions at real coordinates, 4 with origins. Each phase has 2 million requests and 20 publishes that each replace
0.5% of 60,000 packages. The wait is what fill adds to a package under 1 MB.

| Owner | Cold: mean ms | p99 ms | Origin fill | Warm: mean ms | p99 ms | Origin fill |
|---|---|---|---|---|---|---|
| Any edge (release 0.1) | 41.7 | 265 | 3.63% | 22.1 | 243 | 0.35% |
| Next to any origin | 39.8 | 251 | 3.63% | 21.6 | 246 | 0.35% |
| Next to the nearest origin, up to 256 KiB | 17.1 | 190 | 3.85% | 9.3 | 145 | 0.41% |
| **The same up to 1 MiB** | 12.9 | 131 | 4.24% | 7.0 | 121 | 0.50% |
| The same up to 8 MiB | 12.9 | 131 | 5.43% | 7.0 | 121 | 0.81% |
| The same for every size | 12.9 | 131 | 11.79% | 7.0 | 121 | 2.41% |
| In each region (`regional-parent`) | 13.2 | 132 | 36.40% | 7.2 | 122 | 19.37% |

- The guess was that owners next to origins would be enough. They are with one site. With four, the owner's site is usually not the nearest, and p99 barely moves.
- Small files are most of the requests and few of the bytes, so a copy per site for them halves p99 for 17% more origin fill. That is the default.
  `fill.nearest_site_limit` selects rows 2 to 6.
- An owner on the way, which asks the global owner, saves no round trip for a file that nobody holds.
- No row is under 3% cold here, because this phase downloads each byte only 28 times and has no images.

## Warming

After each publish, the successors of the most popular packages are sent to every region. Warm phase, with the default placement:

| Warmed | Mean ms | p99 ms | Origin fill | Between regions, GB |
|---|---|---|---|---|
| None | 7.0 | 121 | 0.50% | 517 |
| The top 1% | 7.0 | 121 | 0.50% | 517 |
| The top 10% | 6.7 | 121 | 0.50% | 519 |
| All (`publish --prefetch`) | 5.5 | 116 | 0.49% | 668 |

A popular file costs each region one miss among thousands of hits, so p99 is made of files that nobody could predict. Warming successors was not built.

## Finding the gateways

| Option | Verdict |
|---|---|
| Match the origins' `region` key with the edges' | The key is optional, and the nearest edges may have another region's name |
| Each edge reports its round trip | A liar becomes a gateway, and a few of them the only ones |
| The origin times a nonce's echo (chosen) | An edge can only seem farther away. Edges of release 0.1 never probe, so they never become gateways |

One short sample proves that an edge is near, but only five long ones that it is distant. Otherwise a busy machine on a local network would move its owners at random.
At first a restarted edge kept its old samples for two minutes; its first probe now voids them.

Gateways break the rule that requests go only to higher scores, which was the whole argument against loops. A tier in each request had been rejected
earlier because single flight joins requests of different tiers (peer-fill.md). The mark works because it changes the fill that it joins: that fill stops
waiting for anyone who could be waiting for it.

The cost is concentration. With 40 gateways among 300 edges, each sends 7.5 times as much to other regions as before, and the sites' regions hold everyone's long tail.

## Connections and read-ahead

A 256 MiB image through a cold edge, in the emulated wide-area benchmark on a shared machine, one to five runs per cell. A warm edge takes 5.6 to 6.1 s.

| Build | Origins in eu | Origins in eu, us and asia |
|---|---|---|
| Gateways, padded connections, 16 MiB of first read-ahead | 8.6-9.5 s | 6.6-7.8 s |
| Read-ahead by rate and fill time; the first 16 MiB from the nearest site | 6.8 s | 6.7-7.5 s |
| The window grows by one chunk per chunk, instead of doubling at each wait | 6.5 s | 6.9-10.5 s |
| No padding on bulk connections | | 6.7-6.9 s |
| 1 MiB of padding per connection instead of 4 (shipped) | 6.2 s | 5.79-5.82 s |

- HTTP/2's windows (8 MiB per stream, 64 MiB per connection) were never the limit. `tcp_wmem` is: 35 MB/s per connection at 100 ms, and 13 MB/s with 1% loss. Hence up to four connections.
- Spreading requests evenly over them would keep all four in slow start, so the first take two segments each before the next is used.
- The old window halved whenever one chunk took its consumer longer than 1 s divided by the window. Consumers take chunks in bursts, so it hovered at 16 to 24 MiB, and was
  refilled only when half empty. The client then stalled five to eight times. It now follows a moving average, and is refilled a segment at a time.
- **More padding made connections slower than none.** `ss -ti` showed that BBR had left its start-up at 4 to 11 Mbit/s on some, because all edges padded at once
  and shared the paths. It then gains only 25% per eight round trips, and a segment took up to 5 s. After 1 MiB it is still in start-up, with a window of 1 MB.
  Wrong guesses on the way: bursts of read-ahead, the receive window (an 8 MiB `tcp_rmem` default gave 7.9-8.4 s), and staggering the openings by 150 ms (6.2-7.7 s).
- The first padding budget was 48 MiB per edge, which is 360 MB per gateway when 300 edges restart. It is now set per gateway.

## At 300 edges

docs/wide-area.md has the figures. The median wait fell to an eighth, with the choice of origin and regional barriers, which were not timed apart from fill.
The cold p99 only just halved, and varied from 0.5 to 1.1 s. In the first run it was 0.12 to 0.56 s on 22 of the 34 edge machines, and 0.6 to 3.5 s on 12, of which 11 were served by
one site's gateways. Edge machines peaked at 3.5 of 4 cores, so the concentration on gateways is the likely cause; they were not profiled. Fills were hedged 220 to 800 times per run, against 2,800
in release 0.1, but peers were avoided as slow 31 to 200 times, against 45 to 62. Sending large files through all edges when gateways are busy was not tried.

## Raising the limit to 4 MiB

With pushes, the cold apt job with regions was still slower than through an nginx edge: each file over 1 MiB that comes from another continent stalls apt's pipeline of ten.
`scripts/benchmark-wide-area emulate --layout spread --jobs apt`, development build, on a machine with a load average of 150 to 200, where nginx took 5.8 to 6.3 s:

| `fill.nearest_site_limit` | Cold apt, three runs, s | Modelled origin fill, cold | Warm |
|---|---|---|---|
| 1 MiB | 6.9, 8.5, 13.8 | 4.24% | 0.50% |
| 2 MiB | 5.8, 6.0, 6.8 | 4.55% | 0.58% |
| **4 MiB** | 4.6, 4.9, 5.6 | 4.94% | 0.68% |
| 8 MiB | 4.4, 5.1, 5.7 | 5.43% | 0.81% |
| 32 MiB | 4.3, 4.4, 4.6 | | |

4 MiB is the smallest limit that beats nginx, and costs a sixth more cold origin fill with four sites. It changes nothing with one site, or for images.
It was the default for a while. On separate machines it still missed the target (1.18x), and 4.94% plus tags and headers is over the promised 5%, so the default is 1 MiB again.

Not built: every size from the nearest site, with origins naming a holder at another site. That keeps one copy, but helps only the first site that asks, and adds hops for the others.
That judgement was wrong: [segment-holders.md](segment-holders.md) replaced the limit by this design.

## Connections to gateways, at commit 641a6ea

An edge keeps connections open to the 64 nearest gateways that are over 15 ms away: one for small segments, and up to four for bulk ones, by
the bandwidth-delay product of 1 Gbit/s per site. On the nearest of them it first requests 1 MiB of padding, so that the first fill
skips six round trips of slow start. Each edge pads only its share, so that a gateway sends about 96 MiB if all edges start at once. With a congestion control other than BBR, set `net.ipv4.tcp_slow_start_after_idle=0` on gateways and origins to keep that gain.
