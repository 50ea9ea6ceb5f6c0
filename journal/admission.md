# Admission control

## Problem

An origin must stay under its uplink cap in every second, keep its goodput at five times its capacity, refuse the excess
within 100 ms, and keep one edge's flood from hurting the others.

## Fairness

A fixed share of 1/N wastes the budget when traffic is uneven, and fair queueing delays what should be refused. Every
budget instead uses a dynamic threshold: an edge may hold 8 times what is unused. One type serves gauges (connections,
memory) and rates (handshakes, passthrough, uplink). In the unit test an edge that asks for 25% of a rate is never refused
beside an unlimited flood. The price is that one edge alone gets 8/9 of a gauge.

Passthrough bodies were charged in full at their start (for the present rule, see [resource limits](resource-limits.md#passthrough)). Charging as they are sent would admit any number of images at once.

That made a body above 8/9 of the burst (5.3 GiB) inadmissible for ever, behind a retryable 503. A plain negative balance
would admit it, but a 20 GiB body would then block all passthrough for 4 hours at the base rate. So the part above 3/4 of
the burst is a separate debt, which only surplus refill repays and which blocks only the next such body. The total sent is
at most the refill, plus the burst, plus one body.

Budgets were per edge, but worker turns and reads were per link, and links were unbounded: the listener released its
permit when it handed a relay stream over. Each link now holds one of its edge's 256 permits. Turns rotate over edges and
then over an edge's links, so an edge with one link beside one with 256 gets half the turns instead of 1/257. An edge's
links share one read quota per loop iteration. Writes are still per link, and workers do not coordinate their shares.

## One controller

Five detectors had their own thresholds and their own idea of fairness: the handshake queue, the tag backlog, the lateness of
sweeps, a link's backlog and delayed fill. Each now reports a delay, and one function compares the delays with one table.

One common threshold was not tried. The limits span 5 ms to 3 s for reasons that this file and [overload](overload.md)
measured, so the table keeps them. The tag backlog was a count with a dynamic threshold. It is now 1 ms for each response that a
round robin over the edges would serve first, which gives the same three limits for one edge.

Budgets also have a share for each client prefix within an edge. Nesting the rule (8/9 of the edge's 8/9) would cut a site
behind one proxy to 79% of its limits. Instead the prefix keeps the factor 8 and the edge gets 16. A refill used to visit every
party; with 100,000 prefixes it accumulates one decay factor instead.

For queues, a table of prefixes per link would cost memory that edges control. Eight Misra-Gries counters find the prefixes that
dominate a link's recent work, and the others see the delay that a round robin would give them, but at least a quarter. With
evenly spread clients, or with one prefix, the decisions are as before.

Responses without a body had bypassed admission, so a flood of `HEAD` got only other clients refused. They now count, and close
their connection when the link is over its limit.

A test of the cap failed once on a busy machine with a reset. One passthrough download could send 1.5% of the cap plus a 64 KiB
slice at once, and connections are refused at an excess of 1.8%. At 10 Mbit/s every slice did that, also in 0.1.0. The burst is now
0.8% and a slice 0.3%.

Release 0.1.0 against this design, alternately, three runs each on an idle machine, without LTO. The new side also has the other
changes of its release up to then.

| Overload | 0.1.0 | New |
|---|---|---|
| `uplink`: goodput; capacity per second | 92.8-94.1%; 1,950-1,959 | 93.2-93.9%; 1,919-1,926 |
| `passthrough` | 100% | 100% |
| `handshake`: goodput; downloads per second | 84-106%; 3,470-4,050 | 92-105%; 3,580-4,250 |
| `handshake-burst` p99, all served | 0.84-0.90 s | 0.83-0.94 s |
| `package-tag` | 91-107% | 102-105% |
| `image-tag`: goodput; downloads per second | 136-168%; 298-330 | 121-144%; 254-288 |
| `edge` | 75-79% | 78-91% |
| Fleet `overload`, MB/s | 473-476 | 469-471 |
| `kill-half`, MB/s | 99-100 | 99-100 |
| `restart-empty` over 20 s, MB/s | 166-171 | 173-174 |

Two figures fell. The 1-2% under a saturated uplink matches the 11 bytes that `max-age=0` adds to about 640 per download.

The 12% in `image-tag` did not reproduce on a second machine, and its cause is not established. The outage reserve was the suspect,
because it arrived in the same interval and the limit of 2 s had not changed. The benchmark offers five times a capacity that it
measures in 3 s, so each build gets another load: 0.1.0 measured 164 to 288 per second there. A copy of it therefore offered a
fixed 1,050 per second. Four alternating runs with LTO, on 12 CPUs of a shared machine, where the origin got 89-100% of its CPU:

| Build | Downloads per second | Mean | Tagged GB per CPU second of the origin |
|---|---|---|---|
| 0.1.0 | 574, 756, 593, 616 | 635 | 4.6-6.5 |
| 6f251d6, the "New" above | 528, 788, 596, 869 | 695 | 4.2-7.3 |
| c798396 | 805, 772, 697, 831 | 776 | 6.4-7.4 |
| c798396 with `tagging.outage_reserve=0s` | 721, 641, 783, 769 | 729 | 5.4-6.8 |

Turning the reserve off gains nothing. That fits the design: a download of 8 MB builds it only after 2.75 s, and only while no other
sweep waits in its queue. One build's runs differ by up to 65%, so four runs cannot exclude a difference of 12%. The unchanged benchmark, at a
load average of up to 78, gave 257-684 for 0.1.0 and 420-677 for c798396. Nothing was changed; it needs more runs on an idle machine.

## Idle connections

A burst left its kept-alive connections open for 75 s, and a full origin refused new clients meanwhile ([H301](bugs/h301-burst-fills-connection-limit.md)).

| Option | Result |
|---|---|
| Close the longest-idle connection when a new one does not fit, as nginx does | Not built: the budget is the origin's, but a connection belongs to one shard, and its `close_notify` needs a tag first. The new connection would wait for another thread, or be refused anyway |
| Close only the connections of a party at its dynamic threshold | Not built: with 1,000 equal edges that threshold is reached with 6 connections left, and an origin takes 3,000 between two ticks |
| **The idle timeout falls from 80% of the budget, to 1 s at 87.5%** | Chosen: every shard closes its longest-idle connections at its existing tick, with no list and no message. 12,500 connections of the default limit remain for the next 2 s |

A flood shortens the timeout only for edges and prefixes that hold at least 3/4 of the mean. An edge can state false prefixes, which lowers only the mean of its own clients.
Connections whose clients would not repeat a request are exempt, so a flood that imitates those is limited by its share alone, as before.

With `splitkey-load`: 2,100 requests a second, a fifth on new connections, while three origins with a limit of 2,400 run 1.4% of the time for 7 s. One run each, on a busy machine:

| | Refusals until 2 s after that | In the next 2 s; the 12 s after those | Connections of an origin at the end | Requests that failed after their handshake |
|---|---|---|---|---|
| Before | 14,862 | 39; 142 | 2,147 to 2,344 | 0 |
| After | 25,350 | 248; 0 | 1,265 to 1,513 | 0 |

The change frees the limit, but saves no refusal while connections wait for a slow origin; the second run had more, for an unknown reason. With a limit of 400, which is under 3 s of new connections,
and a load average of 400, neither build recovered in 15 s: 236 and 842 of about 2,700 requests on new connections were served, and after the change 337 requests on reused connections crossed a close. A connection is idle for 1 to 2.5 s before it closes,
so the limit must hold several seconds of arrivals. The default holds 16 s of the target's.

## The cap

A token bucket emits its rate plus its burst in a second, so they are 96% and 3% of the cap. The end-to-end test still
saw 5.11 MB in 1.017 s under a cap of 5 MB/s: a 256 KiB fill chunk had collected its tokens in the previous second. Fill
chunks are now cut to 0.3% of the cap.

Refusing every request while fill lags would also refuse files that the edges hold, which saves nothing. Only blobs that
the worker has not served since the last new link are refused.

## Five times the uplink's capacity

`cargo bench --workspace --bench origin -- uplink-overload`: one origin, 4 edges, cached 59 kB packages, open loop, no retries.
Capacity is the whole cap divided by the bytes that a download costs at low load. The machine's load average was 60 to 105.

| Design | Goodput | p99 time to refusal |
|---|---|---|
| One threshold for connections and requests (a separate fleet scenario) | 0 | |
| Connections refused first; requests refused above 80% of the cap (20 Mbit/s; the generator lagged) | 52% | 406 ms |
| Connections refused above 94%; requests only behind a 40 ms queue, and then closed (10 Mbit/s) | 84% | 34 ms |
| Also, an edge offers a link nothing for 10 ms after a refusal (3 runs) | 93%, 89%, 90% | 38, 15, 18 ms |

The wrong guess was that a refusal is cheap. In `split` mode a 503 costs over half the bytes of a served package, and
even a 13-byte `Close` frame in its own TLS record adds up at four refusals per download. The bucket's rate puts the
ceiling at 96%.

## Handshakes

A failed edge's clients should be paced, and a lasting overload refused. The first design allowed a worker 10,000 queued
handshakes for 3 s, and then 256. On a machine so loaded that a worker did 1,075 a second, `handshake-overload` had 67%
goodput and its probe saw no refusal in 9 s: the count was 9 s of work.

The limits are now predicted delays, 3 s and then 50 ms: the edge's queue length, times two turns, times the runnable
edges, times a moving average of the wall time per turn. The state is per edge, so one edge's flood does not use up
another's burst allowance, and an empty queue restores the allowance only 1 s after the last refusal.

Three alternating runs, development profile, load average 60 to 85:

| Limit | Goodput | Refusal p99, ms | Served p50, ms | `handshake-burst` p99 (all 10,000 served), s |
|---|---|---|---|---|
| Count | 101%, 79%, 85% | 22, 32, 15 | 122, 170, 182 | 1.3, 1.3, 1.8 |
| Delay | 98%, 80%, 59% | 22, 34, 25 | 59, 77, 89 | 1.7, 2.0, 2.1 |

These runs show a halved queueing delay and no gain in goodput. Capacity is measured 5 s earlier than goodput, so on a
shared machine their ratio also follows the other load.

Three more at load average 8 to 11:

| Limit | Measured capacity, /s | Goodput | Goodput, /s | Refusal p99, ms | `handshake-burst` p99, s |
|---|---|---|---|---|---|
| Count | 1,654, 2,043, 1,366 | 85%, 59%, 115% | 1,408, 1,201, 1,564 | 15, 17, 14 | 1.6, 1.4, 1.3 |
| Delay | 2,170, 1,902, 1,943 | 80%, 67%, 76% | 1,734, 1,271, 1,477 | 27, 17, 13 | 1.4, 1.6, 1.7 |

The guess that the count caused the low goodput was wrong, and the 90% target is still missed. Two unpaired runs of the
delay limit gave 97% and 121%, so the capacity estimate is unstable. In the second the worker was about 90% busy during the
overload, and `Engine::receive`, which refuses, had 1% of its samples. The load generator is at least part of the cause: see [overload](overload.md).

## Queue thresholds, as released in 0.3.0

Work is refused when a queue would delay it for too long:

| Queue | Reason | Connection | Request | A connection's first request |
|---|---|---|---|---|
| Handshakes | `handshakes` | 3 s; 50 ms once the queue has lasted 3 s | | |
| A link's output, while handshakes, headers, tags and passthrough exceed 94% of the uplink cap | `uplink` | 5 ms | 25 ms; the connection closes | |
| The edge's cache fill under the cap, for a file that was not served recently | `uplink` | | 1 s | 1 s |
| Responses that wait for a worker to read or tag them, counted as 1 ms each | `tag_work` | 1,024 ms | 1,536 ms | 3,072 ms |
| Tagging of bodies over 2 MiB | `tag_work` | | 2 s late | 2 s late |

## Fairness and unread responses, as released in 0.3.0

An edge resets new connections above `relay.max_connections`, above `relay.max_connections_per_client` once it is half full, and when it lacks
CPU time: each of its workers has 1,024 connections waiting to be written, and has had at least 512 for 500 ms.

**Fairness.** Shares are kept for each edge, and within it for each client prefix: an IPv4 /24 or an IPv6 /48. A prefix
may hold at most 8 times the unused part of a budget, and an edge 16 times. One prefix alone can therefore use 8/9 of a
budget, flooding parties converge on equal shares, and one that uses less than they do is not refused. A queue's delay
is counted as if it served edges in turn. When a few prefixes cause an edge's delay, they are refused first, and its
other clients at up to four times the limit. A worker divides its handshake turns, body turns and reads equally between
edges. An edge may hold 256 links to an origin.

**Unread responses.** Until the client has read a response, its head, its multipart text, a listing up to 16 KiB and
192 bytes for each part count as memory. What exceeds an eighth of the bytes that the connection has read must also
fit in 1/32 of `connection_memory` (at least 4 MiB). A connection's only response is exempt until a quarter of `connection_memory` is in use.

## The passthrough budget, as released in 0.3.0

- A passthrough body, or a listing over 16 KiB, starts only if all of it would fit. It is charged as it is sent, and
  reserves 8 times what it has sent, at least 1 MiB or 1/256 of its length.
- If the budget runs out meanwhile, the bodies in progress slow down to its refill rate.
- One body at a time may exceed 3/4 of `passthrough_burst`, when the budget is nearly unused. Until unused refill has
  covered the excess, other bodies of that size get 503; smaller ones are still served.
- Measuring a listing over 60 KiB is charged like sending it, for `HEAD` too.
- These bodies use at most half of the uplink cap.
