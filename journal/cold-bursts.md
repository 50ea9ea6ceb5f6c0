# The p99 of cold pipelines

## Problem

The cold long tail's session p99 was 105 to 120 ms, against 72 in release 0.4.0 and 31 in 0.3.0.

## Cause

A temporary trace recorded each connection's reads, frames, misses and writes at the edge. Nearly all sessions over 90 ms began in the phase's first burst of 250 ms, which has 12,000 requests a second and no hit.
Most of their time, typically 70 to 95%, was the wait for the origin's answers, which came 15 to 40 ms apart. Fills were a tenth.

Since [concentration](concentration.md) that burst goes to one origin, which begins with one thread. Reading, verifying, tagging and pushing need about three cores. A profile in steps of 10 ms shows the second thread
after about 30 ms and all four after about 60, and no request at another origin, because utilization is announced every 250 ms. The four shards are also uneven: each edge concentrates on one link, and which shard
gets that link depends on the order in which the edge's links were opened.

| Wrong guess | Evidence |
|---|---|
| The origin's uplink cap refuses pushes | The benchmark has none, and nearly every file of up to 1 MiB was pushed |
| The waits of 50 ms for a holder or for another origin's report | At most five fills in four runs took over 45 ms |
| The [initial window](pipelines.md#the-initial-window) | Its removal leaves a p99 of 129 ms |
| Delayed acknowledgements, or BBR's start-up | `ss -ti` shows under 1% of the relay links' busy time limited by a window, and pacing rates over 10 Gbit/s |

## Changes

`bench-deployed long-tail --scale 0.5 --phases cold-medium`, seven alternating rounds without link-time optimization, on 32 Zen 3 CPUs. **The guest's host was busy**, and the CPUs waited for it for 23% of their running time,
so these figures are weak evidence.

| Build | Session p99 by round, ms | Median | p50 |
|---|---|---|---|
| Release 0.4.0 | 219, 75, 113, 246, 209, 72, 81 | 113 | 26 |
| Before | 426, 77, 129, 319, 418, 60, 270 | 270 | 20 |
| **A saturated worker quadruples the active workers**, instead of doubling them | 58, 88, 71, 182, 36, 102, 66 | 71 | 13 |
| With all workers active, one that is 80% busy for 15 ms announces that at once | 58, 74, 242, 270, 59, 203, 186 | 186 | 13 |
| Both | 60, 81, 168, 590, 114, 205, 92 | 114 | 19 |
| Both, and the announcement does not wait for all workers | 178, 86, 112, 160, 64, 270, 88 | 112 | 22 |

Quadrupling was better than both the build before and release 0.4.0 in five rounds of seven. The early announcement showed no gain, and is in `experiments/cold-bursts`.
Spreading has its own costs: the next origin also starts with one thread, and does not know the first one's pushes for 25 ms. With `concentrate_load = false` on 11 CPUs, origins took 321 µs per request against 248, p50 doubled, and p99 was 115 ms.

## Next

- Repeat this on an idle machine of 32 cores. Ten are saturated by the burst, so their p99 says little.
- Let an edge name its worker when it opens a link, so that the first workers' links of different edges reach different shards.
