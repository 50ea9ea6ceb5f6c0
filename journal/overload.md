# Goodput under overload

## Problem

`fleet-scenario overload` offers five times the requests that the origins' uplink cap supports. In its
first run, goodput fell from 24 MB/s to zero: 29 downloads in 14 s. One threshold refused both
connections and responses, so the uplink was spent on handshakes whose requests then got 503, and
each refused client reconnected.

## Changes

MB/s in the overload phase, one run each on a busy machine, three origins at 1 Mbit/s. Each row adds
to the previous one that was kept.

| Change | One request per connection (normal load: 23) | Ten per connection (normal load: 52-54) |
|---|---|---|
| None | Not run | 0 |
| Refuse connections at a fifth of the excess at which responses are refused | 25 | 22 |
| Also refuse while relay frames are queued (reverted) | 19 | 14 |
| Charge a handshake when it is admitted, not when it is sent | 29 | 23 |

The reverted change oscillated. The likely cause is that an edge whose frames are queued has sent
little, so it looks light and the fairness rule exempts it. Charging at admission also cut the refusal
p99 from 215 to 16 ms with one request per connection.

The rest of the gap was the refusals themselves: about 55 bytes each, 30% of that small budget.
At 6 Mbit/s, where one connection is a smaller part of the burst, goodput was 90% of normal load.
Edges retried every refused connection on a second origin; they now stop for 100 ms after two origins
have refused the same one. With that change, on a quiet machine, goodput is 347-352 MB/s against
344-350 at normal load. The change and the quiet machine were not measured separately, and the
1 Mbit/s case was not repeated.

## The uplink did not recover

Repeating the 1 Mbit/s case (`overload --uplink-cap 1 --rate 270 --duration 5s`) showed that the explanation above was
wrong. Goodput fell to zero and stayed there after the overload had ended. There were two causes.

1. A throttled link took tokens as they accrued, and the TLS overhead of its *whole* backlog was deducted from each
   grant. The longer the backlog, the more grants sent nothing.
2. Admission followed the bytes that each edge had sent, and forgave any excess above 30 ms, prepaid handshakes included.
   Some edge always looked light, so connections were admitted behind 2 s of queue.

Each row adds to the previous one. Normal load is 53 MB/s at 1 Mbit/s. The runs had 8 CPUs of a busy machine.

| Change | 1 Mbit/s: MB/s in overload, and afterwards | Slowest refused connection at 1 Mbit/s | At 6 Mbit/s, ms |
|---|---|---|---|
| None | 16, 1 | 30 s (timeout) | 75, 147, 104, 152 |
| Refusals pass the link's backlog | 18, 3 | 22 s | 96, 87 |
| Grants of at least 1 KiB, each charged its own overhead | 33-35, 25-27 | 3.0-4.7 s | 94-188 |
| A link that has waited for the uplink takes no connection; 100 ms of excess is remembered; refusals have a small allowance with priority (not measured separately) | 70-72, 52-53 | 9-15 ms | 68-156 |
| Descriptor tables grow at the start | 71, 52 | 6 ms | 47, 260, 33, 35, 28 |

Refusals pass at most 256 KiB, because the bytes behind them are copied. The fourth row is the change that was reverted earlier, when the first cause hid its effect. In the run with 260 ms the
generator started only half of its requests for 150 ms, while other work filled the machine's disk.

## Where slow refusals spent their time

| Refusal | Cause | Change |
|---|---|---|
| Connections in the first 300 ms of an overload | Linux waits for an RCU grace period when a process with threads doubles its descriptor table. Timing `dup` showed 35-56 ms at each of 256, 512 and 1,024 descriptors | Nodes and the generator grow the table at their start |
| A handshake and then a 503, up to 270 ms | It passed the link's queue three times | A connection's first request is not refused for the uplink; the queue limit is 25 ms, not 40 |
| A 503 behind a tag backlog, 225 ms | It waited for its tag behind every other response | It takes the link's next turn: 1-3 ms |
| 116 and 152 ms in `kill-half` and `restart-empty` | Not reproduced. Requests in flight to a dying edge counted as refusals, and that is the likely cause: downloads saw their reset up to 112 ms late | They are reported separately |
| 200-450 ms in `handshake-overload` | The generator: a thread of its own saw 2-3 ms (at most 40) in the same runs | The benchmark reports both |

## Five times the other resources

`cargo bench --workspace --bench origin -- RESOURCE-overload`. The limited node has one CPU of its own.

**Handshakes.** The generator needs about 450 microseconds per attempt, and saturated 7 CPUs at 77% goodput. With 15
CPUs and no change to handshake admission, six runs gave 105, 107, 104, 81, 81 and 109%. Four more gave 88, 90, 89 and 90%. These
were then sampled each second and profiled (builds without LTO):

| Seconds of capacity and of goodput | Goodput | Capacity per second | Goodput per second | Origin's refusals per second | Elliptic curves, % of the origin's samples in each phase | Allocation and copying, % |
|---|---|---|---|---|---|---|
| 3 and 4 | 103% | 3,881 | 3,986 | 3,700 | 22, 24 | 14, 17 |
| | 88% | 4,276 | 3,746 | 3,300 | 22, 24 | 16, 22 |
| | 86% | 4,767 | 4,090 | 3,200 | 29, 27 | 13, 19 |
| 12 and 12 (chosen) | 94% | 4,762 | 4,472 | 3,700 | 24, 24 | 16, 19 |
| | 101% | 4,665 | 4,688 | 3,700 | 25, 26 | 14, 18 |
| | 99% | 4,731 | 4,679 | 3,900 | 27, 25 | 12, 19 |

The origin's CPU was at most 1% idle in both measured intervals. Curve arithmetic is fixed work per handshake, and its share
is about the same in both, so a handshake costs about as much under overload: more allocation, less kernel time. The low runs
are those with a high capacity estimate. In one closed loop, the saturated CPU did between 3,594 and 5,578 handshakes per second.
Edges refuse the other 14,000 connections per second. The generator uses 10 CPUs and the edges 3.

The benchmark now measures both phases for 12 s and prints the capacity afterwards too. The generator's limit of 8,000
downloads in flight was below what the origin queues in a burst, so arrivals waited 2-3 s in the generator; it is now 18,000.
These two changes gave 91, 138 and 87% while a fleet ran on the other CPUs (capacity before and after: 4,579 and 4,020; 3,438
and 4,011; 4,107 and 2,596). The chosen rows add mimalloc, because glibc's allocator took 14% of the samples, and had a quieter
machine; the two were not separated. A fourth run gave 101%. The generator's median lag is still 110-410 ms.

The higher limit exposed a transient: goodput is 3-38% in the first two or three Unix seconds (the first is partial), while the
origin fills its 3 s burst queue, and 126-178% in the next. The first guess, that a Finished message queues behind newer
ClientHellos, does not hold for the handshake queue, where it already goes first. In one sampled run the origin was busy
throughout, and its open connections grew from 2,900 to 10,300 in those two seconds. The cause is not established.

The result also depends on the CPUs that the generator may use. With all 32 of an idle machine, one run without LTO gave 58%,
and three of the release build gave 80, 82 and 77%. In those three the origin was fully busy, and curve arithmetic went from
22, 21 and 22% of its samples to 20, 19 and 23%. So extra work per handshake explains at most a tenth. The rest is the same code
running slower, probably because the guest's CPUs share physical cores with the generator's; that is not confirmed. A generator
on another machine would settle it.

**Tags of packages.** Responses of up to 2 MiB had no admission. At 5x they took 28 s, handshakes left them 14-18% of the
capacity for three seconds, and an origin with a 16 MB cache grew to 1,661 MB, because each queued response holds a window.

| Design | Result |
|---|---|
| Refuse connections above 1,024 queued responses and requests above 2,048; 2 handshake turns per batch of tags, not 8 | 413 MB and 1 s, but 35% goodput for 4 s, and 1,723 queued handshakes ended in a 503 after 3.6 s |
| Slow the queued handshakes during a backlog, instead of fewer turns | 72-95% from the first second; 77-258 such 503s, after 2-7 s |
| Also count queued handshakes, and refuse a connection's first request last (chosen) | None; 278-340 MB; goodput 72-109%; slowest refusal 39-98 ms on 16 CPUs |
| Also let loaders run at most 64 windows ahead of a worker (chosen) | 113-117 MB; goodput 92-116%; slowest refusal 9-11 ms |

**Edge CPU.** An edge refused nothing below `relay.max_connections`. It now resets new connections while 1,024 wait to be
written. Goodput stays under the target, at 51-89% on a busy machine. Accepting and resetting four connections per 2 MB
download takes 18% of the CPU, about 43 microseconds each, spread evenly over the kernel. Refusing after the ClientHello
gave 72%, and at `accept` 73%. Accepting in batches every 20 ms (experiments/overload) gave 49, 73 and 62% against 51, 54
and 65%.
In some runs the edge's first 500 ms also overrun the origin's worker, whose 503s then wait 140-850 ms in the edge's write
queue. The edge cannot tell them from other responses.

**Tags of images** and **passthrough** needed no change. Image goodput exceeds 100% because more downloads share each read.

## Memory

The origin's 1,584 MB in `restart-empty` is its cache of verified content. With
`--origin-set tagging.memory_cache_size=128MB` the peak is 351 MB.

## Empty caches

After every edge restarts empty, the uplink limits goodput. The first reference, 168 MB/s, was an expected value computed
from the corpus, while a few large packages dominate each run. The scenario now computes an upper bound from the run's own
requests: all of the cap goes to the file with the most requests, future ones included.

| First 20 s of one run | MB/s |
|---|---|
| Upper bound | 214 |
| Simulated at 94% of the cap: fill in proportion to a file's waiting downloads | 207 |
| The same, with equal fill for each file | 185 |
| Measured | 173 |

Over 40 s the fleet delivered 99.5% of the bound, so ordering would deliver the same bytes earlier.

### Fill weighted by pin count

A weight that edges report would let one edge take the uplink, so experiments/overload/weighted-fill.patch uses the blob's pin
count at the origin, clamped to 1-32. The next chunk is the one with the largest product of weight and waiting time. The patch
has no tests. The first two rows ran alternately.

| Design | % of the bound over 20 s | Over 40 s | Refused or failed in 20 s | Egress, % of the cap |
|---|---|---|---|---|
| Round-robin (kept) | 80.4, 79.5, 80.1 | 95.6, 98.8, 97.1 | 37-43 | 86-92 |
| The patch | 79.5, 80.1, 78.7 | 99.1, 98.4, 96.1 | 43-63 | 82-91 |
| The patch without per-edge queues, and 64 transfers per edge | 73.6 | 94.3 | 56 | Not recorded |
| Round-robin, edges with 512 MB of memory instead of 128 | 80.9 | 98.0 | 82 | 93-96 |
| Weight 1 + 4 x pins, no per-edge queues, 512 MB (not measured separately) | 87.4 | 95.9 | 126 | 88-96 |

One package of 200 MB with seven downloads is 31% of the demand. Its first download ends 28.9 s after the kill, 28.8 s with the
patch, and 21.1 s in the last row. The simulation assumed one scheduler that sees every download and can send any byte at 94% of
the cap. The likely reasons for the difference: each origin sees about two of the seven downloads, which is little more than the
minimum weight, and it can only reorder the few segments that read-ahead has requested. The last row still misses 90%, and gives
up equal shares for edges.

## A median of 26 s in `handshake-overload`

A run on 8 CPUs reported this median, and a regression was suspected. `splitkey-load bench-origin handshake-overload`, alternating release builds with LTO:

| CPUs | Build | Median download | Goodput | Median refusal: generator; probe |
|---|---|---|---|---|
| 8 | 8e5b3ee | 15.5, 26.2 s | 171, 146% | 631, 958 ms; 6, 24 ms |
| 8 | 641a6ea | 27.5, 21.2 s | 124, 144% | 934, 885 ms; 6, 5 ms |
| 16 | 8e5b3ee | 6.2, 6.6, 6.9 s | 83, 99, 87% | 418-459 ms; 2 ms |
| 16 | 641a6ea | 4.3, 1.9, 4.8 s | 103, 107, 93% | 303-422 ms; 1-2 ms |

It is no regression, and no time in a server. The generator cannot start 20,000 to 33,000 handshakes a second on these CPUs, so its 17 s of arrivals took
20 s to over 50 s, and a download's time counts from its scheduled arrival. The probe, which has a thread of its own, is refused in milliseconds. On 8 CPUs
the closed loop did not saturate the origin either, hence a goodput above 100%. The benchmark now warns when its generator falls behind.
