# Which origin takes a connection

## Problem

An edge rotated over its links, so spreading origins over continents made things worse: 50 small packages took 15.8 s with origins in eu, us and asia, and 6.2 s with all in eu, although us is 20 ms from the edge. Some workers had no link to a near origin at all.

Two more needs pull in opposite directions. One continent's peak must use all origins. And light load should use few: with 2.7 times the rate on each origin, gigabytes per CPU-second rose by 53% on small files, 34% on packages and 50% on the long tail, because wake-ups and barriers are shared.

## Options

| Question | Option | Verdict |
|---|---|---|
| Distance | Regions in the configuration | Edges would need a map, and it misses the barrier's latency |
| | The mean time of real requests | An edge cannot see requests, and an unused origin has no samples |
| | The least of 8 pings, plus the announced barrier latency | Chosen. A new link sends its first 4 pings back to back, so one slow sample decides nothing |
| Load | Move on after a refusal | Refusals begin when latency is already bad, and requests on open connections get 503 |
| | Edges map an announced utilization to a probability | A proportional controller. With demand at 4 times capacity its loop gain is about 11, and it oscillates |
| | The origin integrates, and announces a share | Chosen. Each 250 ms it multiplies the share by the square root of target over utilization |
| Negotiation | A second ALPN identifier | A released origin accepts only a list of exactly one, so each link would need a second attempt |
| | A flag in the value of Ping | Chosen. A released origin echoes it |
| Links | A full mesh | 16,000 links per origin at 1,000 edges, each with its pings |
| | The fixed assignment, plus links to the nearest two | Chosen: 7,000 |

One share was not enough. With a single target of 50%, a fleet at 55% would send clients to other continents. So there are two: 50% for moving to an equally near origin, and 80% for moving further.

Concentration has a trap that feedback cannot fix: connections never move, and a burst of lasting ones is placed before the origin can react. The edge therefore limits how fast a link's connection count grows by rank, and rotates the rest. Steady traffic with any turnover stays concentrated.

Routing by blob, so that one origin scans a hot image, is impossible: the origin is chosen before the request exists, and edges never read requests.

## Result

Emulated layout `spread`, with each origin limited to 100 handshakes a second, and Poisson arrivals at one edge, each on a new connection. Shares of the handshakes, from 6 s after each step:

| Connections a second | us, 20 ms | eu, 100 ms | asia, 150 ms | Refused |
|---|---|---|---|---|
| 30 | 91%, 9% | 0 | 0 | 0 |
| 80 | 67%, 33% | 0 | 0 | 0 |
| 140 | 50%, 50% | 0 | 0 | 0 |
| 280 | 28%, 27% | 24%, 20% | 0 | 0 |
| 430 | 20%, 19% | 21%, 21% | 9%, 9% | 0 |
| 30 again | 94%, 6% | 0 | 0 | 0 |

Choice by latency alone, without regional barriers, took the warm apt job in `spread` from 14.3 s to 4.65 s, together with the first pipeline changes. Regional barriers then gave 3.2 s.

## Costs

- A failure of the first origin affects all of a quiet region's downloads, not half. `concentrate_load = false` rotates.
- An edge that floods the nearest origin within its fair share can push that origin over 80%, which sends some honest connections further away.
- A worker spills only to origins that it has links to, which need not be the next nearest.
