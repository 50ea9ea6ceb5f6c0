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
