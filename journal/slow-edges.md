# Leaving a slow edge

## Problem

Steering removed an edge only when a probe failed or took 3 s. An edge that ran a tenth of the time, lost a fifth of its packets or had a link of 2 Mbit/s
kept its clients, and `status` had no warning. Its peers paid a hedge delay on each segment that it owned, and avoided it only if it did not deliver within 10 s more.

## Who may say that an edge is slow

| Witness | Verdict |
|---|---|
| Its peers | They measure it best, but a faulty edge could accuse any other. They keep their own hedging, and report nothing |
| Origins, from handshake times and credits | Those include the clients' networks, so slow clients could frame an edge |
| **DNS servers, from probes and test downloads** | Trusted, and they see what a client sees. The probe's file is in memory, so they never see the disk |
| **The edge, about its own disk** | It could already drain itself. A claim ranks below a DNS server's finding, so it cannot use up the limit on exclusions |

Each origin decides, because it serves both consumers: it removes the edge from the membership that peers fill by, and names it to DNS servers. Nothing is replicated.
A site without a DNS server therefore finds only slow disks.

## Probes

| Rule | Verdict |
|---|---|
| A lower timeout | A probe of a distant edge with a distant origin takes a second |
| Several times the fleet's median | The distances from one DNS server differ a hundredfold |
| Three slow probes of the last ten | By calculation, a path with 3% slow probes meets it in 0.3% of the windows, which at 300 edges is about once a second |
| **Twice the address's own least duration plus 25 ms, in a cumulative sum** | A simulation of 300 edges for 30 minutes, with 2% of the probes delayed by a retransmission, has no finding |

The first margin was 50 ms, with which an edge that is stopped for 90 ms of each 100 took 8.7 s to find. With 25 ms, a test on a machine at a load average of 180 then listed a second
problem for one edge, probably this one: when all edges are near the threshold, one crosses it by chance. So the margin also grows by four times the fleet's median delay.

At one probe a second the sum would need 5 s or more, so a slow probe is followed by others every 200 ms. That stops while most edges are suspect, since the cause is then an origin.
The least duration expires after one to two minutes. A path that has become longer then counts as normal, while loss and a lack of CPU time still show, because some probes stay fast.

A probe of a few kilobytes passes an idle link of 2 Mbit/s in a few milliseconds. So the existing test downloads are timed too. That takes four downloads (slow, twice elsewhere, slow again),
because a client chooses the file, and each edge's first download may wait for a slow peer's fill. With one download elsewhere, that edge filled from the slow one and cleared it. It needs a file of about 200 kB or more, and finds nothing beyond a round trip of about 100 ms.

## Open connections

An excluded edge kept its kept-alive connections, so with clients that followed DNS at once, p99 stayed at 90 ms (12 before) beside a starved edge, and at 440 ms (9) beside a lossy one.
Closing after every response would cost a client with a cached address a handshake for each file. So origins drain the connections that are open at the exclusion, and again after 0.25, 0.75, 1.75 s and so on.

## Limits

An excluded edge is idle, and then often looks well. It stays out for 10 s after the last report, and twice as long at each recurrence, up to 10 minutes.
Overload makes edges slow too, and an exclusion makes it worse for the others. So at most a quarter are excluded, and none if more than half of the fleet or of the region are slow.

## Result

`scripts/test-regressions H230 -rP` prints the seconds to each exclusion. One origin and four edges under light load, on a busy machine. Cells are one run, and in brackets the worst of one to three
runs before the fleet's delay entered the margin:

| Fault | DNS | Peers | `status` |
|---|---|---|---|
| Stopped for 90 ms of each 100 | 3.5 (3.8) | 4.3 (4.3) | 3.5 (3.8) |
| 20% loss | 3.7 (4.1) | 4.1 (4.4) | 3.5 (4.0) |
| 2 Mbit/s, with clients | 4.5 (7.3) | 5.0 (7.4) | 4.4 (7.2) |
| 2 Mbit/s, where probes bypass the queue | 17.7 | 17.8 | 17.6 |
| A slow or a hung disk | 2.4 (2.6) | 2.5 (2.6) | 2.2 (2.3) |
| Receives, but cannot send (no new mechanism) | 3.4 (3.9) | 5.4 (5.3) | 3.4 (4.6) |

Before that change too, four healthy edges ran for 800 s at load averages up to 130, and none was left. The clients' p99 at 70% of capacity is in [origin outliers](origin-outliers.md#second-series). Loss under 15% was not measured, and by calculation is found
only if it delays over a third of the probes.
