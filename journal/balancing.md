# Moving downloads, and balancing origins by committed demand

## Problem

With 200,000 downloads at 10 Mbit/s, release 0.2.0 gave the first origin by name twice the connections of others, because every edge worker linked to it.
The load that edges saw was CPU time, which optional work on reserves fills. One origin gave 3,316 refusals while others built reserves, and its death cut 35,800 downloads.

## Decisions

**The edge decides every move.** The first sketch had a `Release` frame, by which an origin asks the edge to move a download. An overloaded origin does not know which
others an edge reaches, and `Status` already says that one is draining. So the frame was never built.

**A flag in the ping negotiates the version.** A second ALPN identifier does not work: 0.2.0 accepts a link only if exactly one is offered.

**Make before break.** The previous origin keeps sending until the next has accepted, and the edge skips duplicates by record index. A refused move costs nothing.

**A full mesh up to 8 workers.** On 0.2.0, a full mesh gave each of 8 origins 247 to 255 of 2,000 connections, and the partial one gave the first 450. Links on demand were
not built or measured: they add two round trips to a takeover, and an edge cannot balance toward an origin whose demand it does not hear. Larger edges use overlapping
windows, so that 1,000 edges of up to 32 workers take 8,000 descriptors of each equally near origin.

**Distance counts for new connections, not for moves.** Tags arrive seconds early. Balancing only among equally near origins would also split them whenever the read barrier's latency does.

**Capacity is tagged bytes over busy wall time.** Machines that gave a process 6.5 of 8 cores made CPU time useless. At saturation this estimate is the throughput. Its weakness:
sharing and a warm cache make a busy origin more efficient, so a fresh one measured 5.5 GB/s where it later reached 17, and admits in stages.

**A download counts with at most 25 Mbit/s.** Unpaced clients use any capacity, so without a limit a few of them would make an origin refuse everybody.

**`TCP_RTO_MAX_MS` is gone.** Downloads attach on the replacement link. In the simulation, whose old links stay silent for twice each outage, two outages of 60 s, 55 s apart, stall nothing.
The reserves of the old links stay charged, so `admission.outage_reserve_memory` went from 8 GiB (28,000 reserves) to 32.

## The gain

`demand_converges_without_oscillation_on_delayed_reports` has 200,000 downloads on 8 origins. Cells are the largest deviation from the mean utilization 30 s after an
origin is added to six, and the moves until then; 28,600 are needed.

| Part of the excess moved in a second | 600 workers, reports 1 s old | 600, 2 s, two origins nearer | 16,000, 5 s |
|---|---|---|---|
| 0.05 | 21%; 24,300 | 19%; 24,400 | 13%; 24,900 |
| **0.15** | 3.0%; 29,500 | 2.5%; 29,300 | 3.5%; 41,500 |
| 0.5 | 2.1%; 32,400 | 1.1%; 69,600 | Oscillates: 57%; 411,000 |

## Processes

`experiments/balancing/scenario.py SPLITKEY SPLITKEY_LOAD 4500 4GB faults`, without retries, on a 32-core guest without AVX-512: five origins of one core, 4,500 downloads at 10 Mbit/s
and 100 packages a second. Two origins are killed 15 s apart, and one returns. Three runs:

| | Runs |
|---|---|
| Refusals | 0, 0, 0 |
| Longest stall | 0.74, 0.52, 0.27 s |
| Requests that failed, of 13,440; 2,100 to 2,200 connections were on the killed origins | 6, 6, 7 |
| Busiest origin over the mean utilization, 5 s after the second death | 3%, 1%, 1% |
| The returned origin under the mean, 25 s after its start | 5%, 4%, 5% |

The failed requests were not classified; packages in flight at a death fail. In the first run one origin had a slow core, and kept 432 downloads where the others had 900 to 1,100.

## A congestion collapse

On separate machines, with three origins of two cores and a demand of 45 GB/s, goodput fell to 6 GB/s and 6,581 admitted downloads stalled.

| Cause | Change |
|---|---|
| 17,000 refused clients returned every 3 s. Their 1,800 handshakes a second on each origin preempted the tagging threads, so the measured capacity fell from 5.5 to 2.4 GB/s | Refusals have a budget of 150 a second, and `Retry-After` grows with its use. Past its share of that budget, a network gets no handshake |
| 56,666 attempts to move late downloads between overloaded origins | A late download moves only to an origin below 0.88 |
| The [scheduler](tag-scheduler.md) starved edges with many downloads | Fixed there |
| In another run, a publish took CPU time for 80 s, and 4,300 images and 78 packages were refused although reserves were full | With 30 s of reserves, admission uses the recent peak capacity. Packages are not refused for the images' lateness |

These were not measured one by one.

## When a download moves, as released in 0.3.0

Only an `unreachable` origin's downloads move to one that is full, and a `late` one's only to one below 0.88. A download with over 3 s of tags left moves within 4 s, the others at once.

## Thresholds, as released in 0.3.0

An origin's *committed demand* is the sum of the rates of the downloads that it tags, with HMAC-SHA256 counted twice. A new download counts
at once, at the mean rate. None counts for more than 25 Mbit/s: faster clients share what is left. The origin's *capacity* is what its tagging threads
achieved in the time that they were recently busy. `splitkey_origin_demand_cores` is their ratio times `workers`.

| Committed demand over capacity | Effect |
|---|---|
| Above another origin's by 6% of the mean, plus 0.004 | Each second, edges move 15% of the excess over the mean |
| From 0.88 | [New connections](../docs/wide-area.md#choice-of-origin) go to origins with room, even further ones |
| From 0.95 | New responses over 64 MiB get 503, so that admitted downloads keep their rate. An edge counts against another with at most 16 times that one's demand |
| 1, or tags 500 ms late | The origin is full |

While downloads have 30 s of tags, admission counts with the best capacity of the last minutes, which bridges a publish. Shorter responses are refused
for late tags only if they are a quarter of the downloads. Beyond 150 refusals a second of responses over 64 MiB, `Retry-After` grows, to at most 180 s. Networks whose clients
return sooner then lose their new connections before the handshake.
Together, in `scenario.py SPLITKEY SPLITKEY_LOAD 4500 2GB overload` (three origins on one Zen 3 core, so about three times their capacity):

| | Runs |
|---|---|
| Admitted downloads; those cut | 1,457, 1,444, 1,946; none |
| Those that stalled for over 2 s; the longest stall | 649, 1,247, 1,033; 4.2, 4.4, 4.2 s |
| Package first byte, p99 | 53, 38, 22 ms |
| 503s for packages, beside 8,920 served | 171, 187, 167 |

The collapse is gone, but the stalls miss the target. Utilization was 0.94 to 1.06 from 10 to 40 s: the origins admit up to 0.95, and the refusals then take part of that capacity.
Each refused 100 to 200 times a second on a third of a core. A refusal budget in proportion to the capacity has not been tried.

## A burst of slow clients at an idle origin

`bench slow-clients --workers 1 -- --clients 5000` admits only about 3,700 at commit ecc0806, where release 0.2.0 admitted all. The clients read 25 kB/s, and for over 20 s no credit gave a rate.
Each download counted with the default of 10 Mbit/s, and refusals began at 3.4 GB/s of committed demand. With the first measured rates, demand fell to 0.094 GB/s and the refusals stopped.
Treating silence as a low rate would admit them, but a download is also silent while its edge or origin is overloaded. It was left as it is.
