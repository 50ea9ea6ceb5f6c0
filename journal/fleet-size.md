# A thousand edges without a full mesh

## Problem

Each pair of origin and edge cost the idle origin 0.6 millicores: a heartbeat each second, polls for revocations, the cluster, blocks and takedowns, probes of the distance, and a ping on each relay link every 5 s.
With 1,000 edges that is 0.6 cores. Starting 8 origins and 200 edges also moved 3.3 GB.

## Options

| Question | Option | Verdict |
|---|---|---|
| Whom an edge polls | Its nearest origins | All edges of a region would choose the same ones |
| | Three by rendezvous hash | Chosen. No client waits for these messages |
| How the others learn of it | Through the leader, or two hubs | A hub sends the whole table to each origin, 25 Mbit/s at 32 x 1,000, and an election outlasts the 5 s after which an edge is down |
| | Each of the three sends its latest heartbeats to all others each second | Chosen. In a fleet of a few edges that is more calls than direct heartbeats, so up to 32 edges keep those |
| Partitions and release 0.4.0 | The edge judges its contacts by their quorum | Takes 6 s, and leaves a cut-off origin with a tenth of the fleet |
| | Each reply names the origins that the forwarder does not reach | Chosen. The edge contacts those itself, so a partition or an old release degrades to the full mesh where needed |
| Contacts that withhold a revocation | Trust any one of three | The promise was the union of all origins. The edge also visits each other origin in turn, so that still holds, within two minutes at 32 origins |
| Token keys | Forward them too | Every reply would grow by 31 keys. An unknown key instead causes one round of heartbeats |
| Relay links | Open one when a connection needs it | Adds two round trips to a failover |
| | The first four origins, one of the next tier, and twice what the load needs | Chosen. While many origins are down, only one worker tries the further ones |

Idle links are pinged every 20 s instead of 5, so origins now send the changes that matter to the ranking unasked, and one unresponsive link makes the worker ping all others.

## The 3.3 GB

It needs a machine that is short of CPU time. Release 0.4.0 moved 126 MB with free cores and 820 to 1,070 MB on four, of which origins sent 20 MB.
Starved edges measured over 15 ms to the origins, so the others became gateways, and each seemingly distant edge fetched up to 64 MiB of padding from them.
A fill connection now asks for padding only if the kernel's own round trip is long, and the same start on four cores then moved 224 MB. An origin also pads at most 2 relay links a second after a burst of 128, since real distant edges would ask for 0.5 MB on each.

## Wrong guess

Fewer messages were expected to be enough. With them, an origin of 8 with 200 edges only went from 0.126 to 0.083 cores. The profile was flat, with timers and polls of idle HTTP/2 connections at the top:
each connection was checked for revocation and stalls every 250 ms. One without requests is now checked every 10 s, and before it reads again.

## Result

`scripts/benchmark-fleet-size`, edges with two workers.

8 origins and 200 edges, one run each, on a machine with a load of 30 to 100:

| | Before | Contacts and fewer links | And idle connections unpolled |
|---|---|---|---|
| Idle origin, cores | 0.126 | 0.083 | 0.054 |
| Idle edge, cores | 0.0079 | 0.0036 | 0.0028 |
| Idle traffic, MB/s | 1.6 | 1.25 | 1.25 |
| All edges serve after a restart of all origins, s | 1.9 | 2.7 | 3.8 |
| Traffic in the 20 s after it, MB | 88 | 102 | 98 |

With 16 origins and 200 edges an idle origin took 0.043 cores. The restart is no cheaper than before, because edges try every origin while none answers.
The time to serve includes the script's own requests, and was 31 s in a run at a load of 115 to 190. Aligning the probes of distance and the polls for takedowns with other timers came later, and was not measured.

## The idle fleet

On [separate machines](where-the-time-goes.md), 300 idle edges cost each of 8 origins 0.10 cores: half of all origin CPU time on daily traffic. An edge sent about 8 requests a second: 3 heartbeats, 2.5 for visits, 1 for distances and 1.7 polls.

| Change | Control threads of an origin, cores |
|---|---|
| None | 0.094, 0.090, 0.088 |
| Heartbeats rotate over the forwarders; a visit has one heartbeat, and all visits take two minutes (edges alternated, against the same origins) | 0.060, 0.064, 0.066 |
| Also: edges' requests run in a task queue, connections that only hold polls are checked each second, and unchanged byte series are skipped (one run, on the same machines with other commits too) | 0.044 |

The three changes of the last row were not measured apart. Rotation delays an edge's view of the membership by up to 2 s more. With 8 origins, three contacts that all withhold a revocation can now do so for two minutes instead of 20 s, as with 32.

## The storm of H244

1,000 edges on 150 guests, and 32 origins in two regions. One run each. A guest's tunnel saturates at an estimated 20,000 packets a second, so four origins on one are a harsh stand-in for one overloaded machine.

| Feedback | Change |
|---|---|
| While heartbeats failed, all 32 origins were contacts | Three, and two more that change every 2 s |
| One worker tried all origins | Five, and one more that changes every 0.5 s |
| Link handshakes raised the origins' utilization, for which edges opened more links | Load adds at most one origin for each client |
| Five probes of the distance for every pair within two seconds, after each start | With over eight origins, one probe each 0.6 s |

| | An origin per machine: before | After | Four per machine: before | First two changes, development build | All |
|---|---|---|---|---|---|
| All edges are ready after the start, s | 8.4 | 9.2 | 38 | 42 | 11 |
| All serve after a restart of all origins, s | 3.2 | 2.5 | 53 | 64 | **over 64** |
| All serve after the loss of a region, s | 1.2 | 0.7 | | | |
| Origin cores in the 20 s after the start; the restart | 0.47; 0.48 | 0.33; 0.27 | | | |
| Origins' MB/s while all are down; after the restart | 20; 198 | 5; 110 | | | |
| Origin cores in the 15 s after the region's return | 0.47 | 0.14 | | | |
| Contacts while all are down; links after the restart | 32; 64 | 5; 35 | 32; 60 | 5; 55 | 5; 36 |
| Idle origin 60 to 80 s after the start, under `perf`, cores | 0.14 | 0.12 | | | |

The restarts with four origins per machine include the script's kill of one region after 30 s. In the last columns, origins have thin LTO and edges do not.

**On guests, the idle target of 0.1 cores is missed.** Two minutes after a start, without a profiler, the 32 origins took 0.116 on average (0.070 to 0.182), and 11 took under 0.1.
Probes of distance are then the most frequent request: 133 a second on each origin, beside 31 heartbeats. Taking distances from the relay's pings, for linked origins only, would remove most.
That was not built: an origin chooses its gateways by timing every edge itself, and forgets one after 60 s, so a longer interval alone would save at most a quarter.

On one machine of 32 cores, `scripts/benchmark-fleet-size --origins 32 --edges 1000` meets it, in one run of a release build: an idle origin took 0.056 cores (at most 0.073), 80 to 100 s after the start.
All edges served 9.9 s after the start, 8.6 s after a restart of all origins, and 3.7 s after the loss of two. No change was aimed at this in between, so the difference is probably loopback against the guests' tunnels.

**Wrong guesses.** Fewer attempts were expected to be enough. They gave a restart of 4.4 s with 42 edges on each of 24 machines, but there the edges' own tunnels limit the storm, and the old build started in 3 s too. The start improved only with the other two changes and an optimized build, which were not measured apart.

**What remains (H300).** Edges still open about 35 links where 10 would do, in part because [unlinked origins look nearer](bugs/h300-restart-with-slow-packet-processing.md). Under congestion, forwarders report origins as unreached, which adds contacts, and a link that is silent for 1.2 s is replaced by a new handshake.
Next: one budget for all of an edge's new connections, no replacement of a silent link without clients, and an origin that accepts no edges before it has a quorum.
