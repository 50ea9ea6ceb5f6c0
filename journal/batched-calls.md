# Heartbeats that wake no origin

## Problem

An idle edge sent an HTTP/2 heartbeat each second, at about 250 µs of origin CPU time, and 0.25 reports a second of its disks and release. Origins forwarded the heartbeats with 56 more requests a second.
The handlers take a few microseconds; the rest is wake-ups, timers and cold HTTP/2 code. The aim was well under 100 µs a second for each edge, over all origins, and no slower detection of a dead or paused edge.

## Options

| Option | Verdict |
|---|---|
| The connection is the liveness, with TCP keep-alive | A paused edge's kernel still answers |
| A tiny frame each second; load and disks only on change; forward only changes | Not built. Counters of a loaded edge change all the time, and the status and DNS read them. It needs resynchronization after each lost forwarder |
| A heartbeat every 2 s | Not built. A forwarder that dies between its reply and its forward leaves a gap of 4 s, plus up to 1.5 s in transit, against a timeout of 5 s |
| No reply unless something has changed | Not built. It saves a third of a call, but the edge would no longer find a paused origin in 3 s |
| The same messages and handlers, on a connection that the origin reads only at its tick | Chosen |
| That, with a tick of 500 ms or 1 s | With two paused forwarders, a live edge's heartbeat would be up to 5 or 6 s old instead of 4.5 s |

The sockets are in an epoll set on which nothing waits. Each refusal closes the connection, and the caller repeats the call over HTTP/2. Errors, start-up and release 0.5.0 therefore share one path, which existed already.
A heartbeat is dated by `TCP_INFO`, so its wait adds nothing to the timeout. The registry no longer scans its edges four times a second.

## Cost

Two sites of 8 origins ran at the same time on the same six cores, built without LTO, on a machine with a load of 250 to 300. A script sent each the heartbeats of simulated edges, rotating over three origins, and nothing else.
The numbers are milliseconds a second in the control threads of all 8 origins, in three consecutive periods of 10 s. They include forwarding, and each origin's sampling of every edge.

| Edges | Before | After | Context switches a second: before | After |
|---|---|---|---|---|
| 0 | 32.5, 29.6, 29.4 | 30.7, 29.5, 29.9 | 379, 350, 345 | 370, 355, 352 |
| 150 | 85.6, 90.7, 96.5 | 51.6, 51.4, 50.8 | 524, 529, 571 | 403, 385, 400 |
| 0, at a load of 180 to 210 | 28.5, 27.4, 28.6 | 26.9, 26.1, 26.5 | 375, 356, 359 | 367, 357, 351 |
| 30, at a load of 160 | 49.9, 48.4, 50.9 | 38.2, 37.1, 38.6 | 421, 400, 404 | 393, 379, 387 |

That is 403 µs for each of 150 edges before, and 142 µs after. **At that load the aim is missed.** No quiet machine was available.
The two sizes give about 80 µs for a further edge (330 before), and 9 ms a second that do not depend on the size: mostly the 56 forwards, each with two writes and two reads. Sending those without a reply, or to one origin of each region, was not tried.

A profile of 150 real edges shows what remains. A call took 68 µs: 33% the reply's write, which on loopback includes waking the edge, 30% the router and the handler, 13% the read, 6% `TCP_INFO`, and 5% the limits.
An origin has only a few calls in a batch, so its caches are still cold. Sampling each edge for the metrics and the status took about 35 µs over the 8 origins, before some of its copies and lookups were removed.

**Wrong guess:** 25 µs for a call. **Failed measurement:** whole fleets of 150 edges, 12 s after their start, gave 186 and 215 ms a second before and 195 after, at loads of 209, 437 and 386. Probes of distance and polls, which were replaced later, hid the change.

## Detection

Seconds from the fault until the last node knows; 8 origins, 4 edges, and five faults at different phases of the second. Origins' metrics are sampled once a second.

| Fault | Observer | 0.5.0 | Batched |
|---|---|---|---|
| Pause, full mesh | Origins | 6.0, 5.8, 5.6, 5.3, 5.1 | 4.9, 4.8, 4.6, 4.4, 5.1 |
| | Peers | 6.1, 5.8, 5.6, 5.4, 5.2 | 5.0, 4.8, 4.6, 5.4, 5.2 |
| | DNS | 3.9, 4.3, 3.6, 3.4, 3.3 | 4.1, 4.0, 4.0, 3.2, 3.4 |
| Pause, forwarded | Origins | 6.0, 5.8, 5.6, 5.4, 5.1 | 5.0, 4.8, 5.6, 4.3, 5.1 |
| | Peers | 8.0, 7.8, 6.6, 7.4, 6.1 | 7.1, 6.8, 7.6, 6.4, 7.2 |
| | DNS | 3.5, 3.2, 3.6, 3.6, 3.5 | 3.2, 4.1, 3.2, 3.1, 3.2 |
| Kill, forwarded | Origins | 6.0, 5.8, 5.6, 5.4, 5.1 | 4.9, 4.8, 4.6, 4.4, 5.1 |
| | Peers | 7.0, 5.8, 7.7, 7.3, 6.1 | 6.0, 6.8, 5.6, 6.4, 7.2 |
| | DNS | 0.9, 0.3, 1.1, 1.0, 1.2 | 0.8, 0.7, 0.7, 0.4, 0.1 |
| Cut off from the origins, forwarded | Origins | 5.9, 5.7, 5.6, 5.4, 5.1 | 4.9, 4.7, 4.5, 4.3, 5.1 |
| | DNS | 3.8, 3.7, 3.8, 3.3, 4.0 | 3.6, 3.5, 4.0, 3.8, 3.7 |

DNS depends on its own probes. The first two attempts to time the peers gave 7 to 12 s for both builds, because an edge without fills updates that metric only every 5 s.

## Visits

An edge visited each other origin once in two minutes, for its revocations. The poll of the tables reaches all origins, so the visits are gone.
They also renewed those origins' token keys, which an edge forgets after two minutes. A token whose key is over a minute old now causes that renewal.
