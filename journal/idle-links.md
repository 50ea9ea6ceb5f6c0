# Idle links and probes of distance

## Problem

Every edge sent every origin two probes of distance in 15 s, and a ping on each relay link in 20 s. Each link had a timer of 4 s, and a worker visited all its links twice a second.
Under daily traffic on separate machines, the relay thread of an origin without clients took 0.027 cores, against 0.007 in an idle fleet.

## Probes of distance

| Option | Verdict |
|---|---|
| The kernel's `tcpi_min_rtt` | Rejected. An edge can acknowledge early, a proxy hides its delay, and an edge has no relay link to most origins of a large site |
| Measure once for each connection | Rejected. A change of the route would never show, and edges learn the gateways from the replies |
| A poll for the gateways | Not built. It needs a second mechanism beside the timing |
| The origin names the interval: 3 s for each edge, from 15 s to 10 minutes | Chosen. Up to 200 edges, an origin gets a constant one pair in 3 s, and a site of up to five edges is unchanged |

An edge checks every 15 s, without a message, whether its connection, the fleet or its relay's round trip has changed, and then probes. The origin asks for 15 s during its first minute, and while an edge's latest sample is 15 ms above its least. With 5 ms, about half of the connections for probes seemed to stay active on a starved machine.

**Cost.** In a large fleet, a dead gateway stays on the list for up to 11 minutes. Edges ignore it, but if all gateways are dead, the next nearest edges replace them only then. A trace's `link` is up to 10 minutes old.

## Idle relay links

These apply above 32 edges, except for the timer.

| Question | Option | Verdict |
|---|---|---|
| Pings | None, only TCP's keep-alive | A paused origin's kernel answers, so each idle edge's next client would wait for the failover |
| | Every 5 minutes, but 20 s on the link that would take the next client | Chosen. One unresponsive link already makes a worker ping all others. An origin allows it with a `Pong`, because release 0.5.0 closes a link after 30 s |
| | The same whatever the last load was | An origin announces no fall of its load, so edges would avoid it for minutes. A link that shows a utilization of 0.1 keeps its pings |
| The timer that limits TCP's backoff | Wake each link's task at a write | Costs a wake-up of another thread for each ping |
| | One task for the sockets that were written to | Chosen |
| Ticks | Skip single idle links | Whether an origin is full for an edge depends on that edge's other links |
| | A shard without clients ticks every 10 s while its origin is under half full, and at each change that edges must learn | Chosen |

**Cost.** If the first and the second origin both fall silent, a client waits for two failovers. That needed both within 20 s, and now within 5 minutes.

## Pings under daily traffic

**Wrong guess.** Pings after requests were expected to be most of the extra writes. With 30 edges at 6 requests a second and no delay, 75 of 4,900 writes were such pings, 256 were periodic ones, and 1,167 were credits alone.
With round trips of 20 and 100 ms, a trace had 1,140 pings alone among 13,500 reads: the ping at 100 ms left before a distant origin's answer could arrive. It now waits for the round trip plus 40 ms, and its timeout is shorter by as much.

A [trial](origin-outliers.md) pinged every origin 42 times after one stall of the busy one. That fits the profile of the origins without clients, but no trial occurred on one machine, so it is not confirmed.
In the simulation, with 200 workers for 300 s and stalls of 60 ms on all four links:

| Rule | Pings a second on the three spare links if 0.2, 0.5, 1, 2% of the pings stall | Time under a false suspicion at 1, 2, 5%, in % | False confirmations at 5%; at 2% of 200 ms |
|---|---|---|---|
| All links from the start | 3.1, 9.7, 21, 24 | 6.9, 12, 34 | 6; 4 |
| The others from the trial's first stall | 0.3, 2.6, 11, 23 | 7.0, 18, 42 | 3; 9 |
| The others from its second stall | 0.0, 0.8, 5.7, 19 | 6.4, 24, 48 | 13; 21 |
| **From the first, and sparse stalls need a fourth** | 0.3, 2.4, 11, 23 | 4.6, 15, 41 | 3; 9 |
| Also, only the suspect's stalls prolong a trial | 0.3, 1.8, 6.9, 19 | 2.3, 14, 39 | 8; 10 |

The third and the last rule fail the simulation's limit on false confirmations. With the chosen one, a throttled origin is suspected and confirmed at exactly the same times.
At 2, 5 and 15% loss the median confirmation takes 11.6, 4.3 and 2.4 s, against 11.9, 4.1 and 2.4 s. Where 2% of all pings stall, the rule saves nothing and raises false verdicts.

## Result

Eight idle origins and edges of two workers on one machine, for 40 s, from 90 s or more after the start. One run each, because other work starved the machine; the changes were not measured apart.
The last two builds also have the batched heartbeats and the poll of the tables, which do not use relay threads.

| Build | Edges | Load average | Relay threads: ms of CPU time a second | Their wake-ups a second | Data segments a second from edges |
|---|---|---|---|---|---|
| Before | 150 | 42 | 12.4 | 139 | 1,620 |
| Probes, idle pings and the timer | 150 | 238 | 9.5 | 118 | 1,423 |
| And idle ticks, with edges that served only after 48 s | 150 | 404 | 7.9 | 108 | 623 |
| The same, 100 s after all served | 146 | 213 | 5.5 | 72 | 430 |
| The same | 4 | 200 | 4.0 | 51 | 46 |

The remaining 21 wake-ups fit the 15 pings a second on each worker's first link.

## Failover

Three origins and one edge, at a load average of 133. Each cell has the milliseconds from the fault to a new client's handshake, and to the close of a connection with a request. A proxy adds the delay.

| Fault | Round trip | Before | After, development build |
|---|---|---|---|
| Pause | 0 | 313/1254, 284/1232, 292/1241 | 301/1250, 258/1213, 262/1210 |
| | 100 ms | 787/1511, 646/1394, 771/1514 | 774/1540, 796/1508, 763/1507 |
| Partition | 0 | 298/1241, 296/1242, 296/1245 | 320/1259, 274/1222, 301/1244 |
| | 100 ms | 790/1505, 687/1433, 758/1503 | 601/1348, 758/1504, 758/1503 |
| Kill | 0; 100 ms | 5/6; 308/308 | 11/11; 259/259 |
