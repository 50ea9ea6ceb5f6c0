# How an edge finds and leaves a slow origin

## Problem

An origin that was stopped for 90 ms of each 100 kept its third of the traffic, and p99 went from 12 ms to 105. With [concentration](concentration.md) it would keep all of it.
[Slow origins](slow-origins.md) covers the origins' own consensus.

## Options

| Question | Option | Verdict |
|---|---|---|
| Evidence | The time from a client's data to the origin's first frame | Rejected. An edge cannot tell a whole request from part of one, and some requests wait by design, so a client could eject any origin |
| | The round trip of pings | Rejected. A pong queues behind a push in slow start, so a cold apt run would eject its origin |
| | *Stalls*: silences while a ping is unanswered | Chosen. Slow start and BBR's PROBE_RTT are silent for one round trip at most |
| Comparison | The busy link's history against the idle links' | Rejected. Only the busy link has samples, so the edge's own pauses and loss count against it |
| | A trial, which pings all links alike for about 2 s | Chosen. It is repeated after 2 to 16 s while there is an outlier |
| Verdict | Ejection, of at most half of the origins | Would prefer an origin 150 ms away to one that is 40 ms late |
| | The delay is added to the origin's latency | Chosen. The ordinary ranking does the rest |
| Disk | The time of real reads | A review showed that idle origins then report nothing, so equal disks would be ejected in turn |
| | One `O_DIRECT` read each second on every origin | Chosen. Its delay counts as utilization first. It misses a disk that is slow only in places, and a bucket |
| Open connections | The edge closes them | It cannot send close_notify, and a close can cross a request |
| | Retire the link | Cannot be undone, and cannot take a fraction off an overloaded origin |
| | `DrainConnection`: the next response says `Connection: close` | Chosen |

Edges' reports reach only the status, which needs two edges and a twentieth of the fleet.

## Failures

- Under 15% loss the origin returned after 7 s, and p99 with it to 640 ms. Its link had been silent for 1.2 s and was replaced, and the new link had no verdict. A link now inherits it, and only a trial with enough samples clears it.
- Three lost retransmissions in a row are a silence of 1.4 s, after which the edge closed the link's connections. With a verdict it now waits for 10 s. Before one, it cannot tell that from a partition,
  whose connections must close within 2 s, so heavy loss can still fail requests in its first seconds.
- On a starved machine, the trials' own pings stalled and started further trials, which tripled an idle fleet's traffic. Only a link with connections now starts one, and trials back off while most links stall.
- A relay worker can block on a slow disk, probably in the read-ahead that `preadv2(RWF_NOWAIT)` submits. With 200 ms per read and thousands of cold requests a second it fell silent for over 1.2 s, and edges closed its connections as for a paused origin.

## False verdicts in a busy fleet

With 8 equally busy origins and 300 edges, about 500 verdicts fell evenly on all origins, and 25,000 downloads moved. Six stalls are four times a median of 0 or 1, and with
thousands of links some have six by chance. The simulation had only tried 0.2% loss. Cells count the workers, of 100, with a confirmed outlier:

| Rule for a confirmation | All links stall for 60 ms at 1, 2, 5% of the pings; in 300 s | For 200 ms at 2% | One link loses 2, 5, 15%; in 10 s |
|---|---|---|---|
| Six stalls | 29, 86, 93 | 74 | 50, 99, 100 |
| They also take a fifth of the trial | 0, 2, 40 | 62 | 44, 99, 100 |
| Six, plus four times the others' mean | 4, 3, 6 | 2 | 50, 99, 100 |
| **A fifth of the trial, and six plus three times the mean** | 0, 1, 3 | 2 | 44, 99, 100 |

The fleet's run was not repeated. Five origins and two edges at 400 requests a second had no verdict and no failure in 30 minutes, already with the first rule, at load averages of 130 to 600.

## Result

`experiments/slow-origins/scenario.py`: five origins of one CPU, two edges, 59 kB packages, 5% on new connections.

One run each at 3,000 requests a second, on a busy machine:

| Fault | p99 before, ms | In its first two seconds | From 5 s | Failed requests |
|---|---|---|---|---|
| Stopped for 90 ms of each 100 | 9 | 98, 93 | 8 | 0 |
| 15% loss, before the verdict was inherited | 9 | 393, 640 | 199 (11 until the relapse) | 0 |
| 200 ms per disk read | 9 | 2,464, 1,398 | 9 | 185 |
| One-way partition | 401 (noise) | 1,284, 80 | 12 | 116 |

Runs at 70% of the measured capacity (17,000 requests a second) had a p99 of 65 to 556 ms before any fault, from other work on the machine, so they show nothing about recovery. In them 6 requests failed under
starvation, 24 under loss and 208 with a hanging disk, which `status` had not named after 10 s.

A one-way partition is a silent origin, as before: its open connections are closed after 1.2 s, and their requests in flight fail until the clients repeat them.
In the simulation, neither pauses of the edge, 0.2% loss on all links for 30 minutes, nor a pause of 1 s of each origin in turn makes an outlier.

## Each slow part at 70% of capacity: first series

One run each, with [disk deadlines](disk-deadlines.md) and before the stricter confirmation, on 10 cores of a busy machine. Capacity is the highest tried arrival rate with a p99 under 50 ms, in steps of a quarter.
With five origins, the edges and the generator share five cores, so they probably limit it and the origins are less than 70% busy. A first series at 70% of a closed loop's rate had a p99 of 0.4 to 5 s before the fault in most runs, and shows nothing.

| Fault | p99 before, ms | From 5 s | Failed requests | `status` names it after |
|---|---|---|---|---|
| **One of five origins, 4,540 requests/s** | | | | |
| Stopped for 90 ms of each 100 | 47 | 4 | 0 | 1.5 s |
| 15% loss | 6 | 3 | 21 ([H242](bugs/h242-loss-closes-connections.md)) | 5.1 s |
| 200 ms for each read | 10 | 3 | 0 | Not within 8 s (B391) |
| Hanging disk | 4 | 6 | 0 | 3.7 s |
| One-way partition | 5 | 3 | 160 (H242) | 4.0 s |
| **One of four edges, 10,588 requests/s, DNS with a TTL of 0** | | | | |
| Stopped for 90 ms of each 100 | 12 | 10 | 0 | 3.2 s |
| 15% loss | 134 | 8 | 22 closed, 5 pending | 3.9 s |
| 200 ms for each read | 177 | 14 | 164 closed, 129 pending (H390) | 2.6 s |
| Hanging disk | 231 | 8 | 164 reset, 427 pending (H390) | 3.2 s |
| One-way partition | 7 | 6 | 761 pending | 4.7 s |

The high values before a fault are probably the generator's start on cold edges. p99 covers only completed requests. The generator repeats a closed request, which counts as failed here all the same. "Closed" is a clean close that met a request,
probably a drain's close of an idle connection. "Pending" ones were still waiting 3 s after the run; nothing can reach a client behind a partitioned edge.

Repeats of the starved origin did not all recover: see [H392](bugs/h392-pings-miss-throttled-origin.md). Of 23 runs, 7 had 1 to 31 closed requests.

## Second series

After the fixes of [H390](bugs/h390-hanging-edge-disk-holds-requests.md), [H392](bugs/h392-pings-miss-throttled-origin.md), [B391](bugs/b391-slow-disk-not-named.md) and part of [H242](bugs/h242-loss-closes-connections.md), which were not measured apart.
20 cores with priority over other work, whose load average was 160 to 900. Each cell has three runs: two of the development build, then one of the release build. Each measured its own capacity, and other work lowered that
in the origins' second run, which was at about 35% of the first's capacity.

| Fault | p99 before, ms | From 5 s | Failed requests | `status` names it after, s |
|---|---|---|---|---|
| **One of five origins; 11,695, 5,820 and 10,352 requests/s** | | | | |
| Stopped for 90 ms of each 100 | 6, 5, 4 | 5, 4, 4 | 0, 0, 1 closed | 1.3, 1.3, 1.3 |
| 15% loss | 5, 4, 465 | 5, 4, 5 | 0, 0, 0 | 3.2, 4.8, 3.1 |
| 200 ms for each read | 5, 4, 5 | 5, 4, 6 | 0, 0, 0 | 2.1, 2.1, 2.2 |
| Hanging disk | 7, 4, 319 | 7, 4, 6 | 0, 0, 3 closed | 2.1, 2.1, 1.6 |
| One-way partition | 7, 4, 7 | 6, 4, 7 | **38, 15, 37** | 4.0, 4.0, 4.0 |
| **One of four edges; 14,224, 12,024 and 11,483 requests/s** | | | | |
| Stopped for 90 ms of each 100 | 9, 8, 7 | 8, 10, 7 | 0, 1 closed, 0 | 4.2, 3.7, 4.1 |
| 15% loss | 7, 7, 9 | **441**, 9, 9 | **22 pending, 16 closed, 28 closed** | 7.2, 3.7, 5.8 |
| 200 ms for each read | 7, 10, 7 | 8, 8, 6 | 0, 0, 0 | 3.1, 3.1, 3.1 |
| Hanging disk | 8, 8, 8 | 8, 9, 7 | 0, 0, 2 closed | 3.1, 2.6, 3.1 |
| One-way partition | 8, 7, 21 | 9, 7, 9 | **1,016, 790, 722 pending** | 4.2, 4.7, 4.2 |

"From 5 s" pools five seconds. The worst single second from then on was 421 ms in the lossy edge's third run, and 21 ms in the starved edge's second. Requests that reach a slow cache disk before DNS has left it take up to 3 s.

| Miss | Bottleneck | Limit |
|---|---|---|
| A partitioned origin's requests fail | Only it can read its connections' requests | Each connection with a request is closed after 1.2 s, and its client must repeat that. Only sharing the clients' keys would avoid it |
| A partitioned edge's requests stay pending | No packet of the site reaches those clients | All that connect until DNS has left it, which is 3 s plus the TTL. Only the client's timeout and its next address help |
| A lossy edge is found late | One probe at a time ([H490](bugs/h490-lossy-edge-found-late.md)) | Three probes of 0.2 to 3 s each, after up to 1 s for the first |
| Single "closed" requests, and tens at a lossy edge | By reading, a drain closes a connection that has been idle for 1 s, and under loss a request is in transit for that long | HTTP/1.1 cannot close an idle connection without this race. The origin does it only to clients that repeat the request, as the generator did. A timeout of 15 s for these drains would remove most, and was not tried |

### A healthy fleet

Two attempts at 30 minutes with 400 to 500 requests a second are void, because the fleet was not healthy: work with a hundred times its CPU share starved it. With pinned nodes, at load averages of 80 to 620, there were 153 verdicts
on five origins, and all four edges were found slow. Unpinned, at 40 to 1,160, p99 was 60 to 104 s, the origins lost their quorum, and there were 92 verdicts, beside 111 of the build before these fixes.

A third attempt, with CPU priority for its last 20 minutes and at load averages of 6 to 190, ejected nobody. Five origins with two edges, and one origin with four edges and DNS, each served 400 requests a second for 30 minutes
without a verdict, a finding or a failed request. That is far below 70% of capacity.
