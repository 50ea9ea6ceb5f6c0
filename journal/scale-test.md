# Scale test

## Problem

Release day, a publish under load and a dead edge had only been tested on one machine.

## Rehearsal: 8 origins, 30 edges, 44 machines

- A publish was confirmed once a majority had the image. The other origins then lacked it for over 40 s and
  sent 5,376 `blob_unavailable` refusals, with stalls up to 45 s. A publish now waits, within a bound, for every
  origin that responds. The full-size runs had no such refusal.
- Two-core edges were saturated by the cold fill, mostly in page faults. A busy edge now skips read-ahead
  (journal/peer-fill.md), and the full-size runs limited the memory tier to 768 MiB.
- The overlay network carried about 300 MB/s per machine, so clients were slowed from 50 to 30 kB/s.

## Full size

392 machines were not available, so three edges shared each of 100 machines.

**A run was lost to a timeout of our own.** The first publish of 5.1 GiB to eight origins took about 300 s, against
114 s in the rehearsal: it now waits for all eight, and one origin sent 28 GB of the copies, because an origin
serves a blob only once it has all of it. The command was ended just before its commit. The catalog was unchanged,
and a second publish took 5 s and uploaded nothing. Passing on segments as they arrive was not tried.

**The next release-day run was not cold.** It showed an origin share of 0.36% with 0.4 GB of fill, less than one
copy. Clients left over from the lost run had filled the fleet in the 15 s before it. The repeat, with no fill
before its start, gave 0.82%.

| | Partly warm | Cold |
|---|---|---|
| Downloads with a stall over 10 s | 56 | 306 |
| Longest stall; p99 | 29.6 s; 4.7 s | 22.5 s; 6.4 s |
| Package p99 (0.64 s unloaded) | 1.08 s | 1.21 s |

With warm caches the same load stalled for 4.4 s at most, through two faults, and no origin refused anything in any
of these runs. So the stalls come from the fill: random offsets make each edge fetch much of the image during the
ramp, three edges to one network interface. They were not profiled at this size. `publish --prefetch` was not tried.

## A dead edge

The load generator's "resume time" had a p99 under 1 s in every run, and that was misleading: it starts when the
client notices. Counted from the kill:

| | Noticed within 5 s | Waited for their 30 s timeout |
|---|---|---|
| Ordinary sockets | 2,877 of 10,000 | 2,361 |
| Zero linger time, so that the kernel resets them | 8,557 | 1,395 |

With ordinary sockets the kernel keeps delivering a dead process's buffers, and many clients never got a FIN or a
reset. The remaining 14% probably lost their reset, which TCP does not retransmit: 10,000 clients need all of that
machine's 300 MB/s, and some had been stalled since before the kill. That cause is not confirmed. In a first attempt
only 8,517 responses had started at the kill, so the scenario now holds its clients until all have one.

## Lookahead

Origins tagged 2.0 TB for 1.16 TB delivered on release day. Slow clients that stop after 200 s never use their lookahead.

## Second and third runs

journal/cold-fill-stalls.md has the profiles and changes that preceded these.

| Release day | First run | Second | Third |
|---|---|---|---|
| Edge machines | 100 | 100 | 150 |
| Longest stall; p99 | 22.5 s; 6.4 s | 14.4 s; 4.5 s | 6.6 s; 1.2 s |
| Origin share | 0.82% | 0.76% | 0.75% |
| Tagged, for 1.16 TB | 2.0 TB | 1.66 TB | 1.66 TB |
| First publish | 300 s | 108 s | 50 s |

The third run meets the 10 s limit because of its machines as much as the code: two edges share four cores, not three.

The second run killed the edge 3 s after its 10,000 paused clients had begun to read, and 75% resumed within 5 s. Pausing
them made the result depend on that timing, so the scenario now has them read throughout, at 25 or 10 kB/s: 60% and 100%.

Two rehearsal runs measured the wrong binary, because a build had failed and the script went on. The history checker noticed:
the old load generator recorded no `Content-Length`.

Not examined: the 9.7 s stall in `peak`, and the reconnection of all of a dead leader's 25,000 downloads, whose tags outlasted the run.

In that `peak` run package p99 was 1.61 s before the faults, 1.41 s after the region's loss and 1.52 s after the leader's. journal/outages.md has the later runs.

## The rules for the load generator's histories, as released in 0.3.0

| Guarantee | Rule |
|---|---|
| Integrity | Status and range fit the request. An `ETag` has one size and one version, whose publish had started. A resumed download continues the same `ETag` at the next offset |
| Freshness, atomicity | No 200, 206 or 304 has an older version than one confirmed, or received by any client, before its request. Clocks of different machines may differ by 100 ms |
| Completion | A response is complete at exactly its `Content-Length` |
| Fresh sessions, sequence numbers | Each retry has a new connection, no server random repeats on any machine, and no record fails verification |
