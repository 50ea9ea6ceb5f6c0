# Pipelines that do not drain

## Problem

apt keeps 10 requests outstanding. With origins 100 ms away it took 76 s cold and 6.5 s warm, against 17.3 s and 2.8 s through an nginx edge. The edge read one response at a time, so each miss cost a whole fill. The origin started a pipelined response only with less than 2 MiB ahead of it, which is 40 ms of a fast client's time against a round trip of 110 ms.

## The floor

Response `i` can start one round trip after response `i - 10` has ended, so `end[i] = max(end[i - 1], end[i - 10] + c + r) + size[i] / rate`. On apt's real order of the 132 packages, with handshakes:

| Client's rate | Trusted edge | Origins 100 ms away | Origins 20 ms away |
|---|---|---|---|
| 50 MB/s | 2.66 s | 3.50 s (1.31x) | 2.77 s (1.04x) |
| 75 MB/s | 1.79 s | 2.80 s (1.57x) | 1.92 s (1.08x) |

The 234 packages of the untuned list have floors of 1.55x and 1.06x at 50 MB/s, and measured 1.63x and 1.08x. apt also sends its first request alone, which adds one round trip. So the ratio to a trusted edge depends on the client's speed, and no design reaches 1.5x at 75 MB/s and 100 ms.

## Changes

Each row turns off one change in the finished design. Emulated, 3 origins in eu, seconds, three rounds on a busy machine:

| Without | apt, cold | apt, warm |
|---|---|---|
| Nothing | 6.94 (6.90-7.26) | 3.85 (3.83-3.92) |
| Fills of queued responses | 21.3 (20.7-22.3) | 3.97 (3.92-3.98) |
| The window by rate (2 MiB instead) | 10.6 (10.5-11.1) | 5.43 (5.34-5.66) |
| Its 4 s (1 s instead) | 6.66 (6.24-6.98) | 3.89 (3.84-4.05) |
| Tags of a range that another waits behind | 7.37 (6.77-9.39) | 3.85 (3.83-3.85) |
| The first round trip | 7.37 (6.98-7.49) | 4.12 (4.09-4.23) |

Two of these gain nothing measurable here: the 4 s and the early tags. Both were made when fills took three times as long, and went in together with the [gateways](fill-placement.md), so the drop from 29 s to 7.7 s cannot be divided between them. They stay for fills that are slow, such as under loss, but that gain was not measured.

- **Fills of queued responses.** Each queued range has its own reader, which starts its fill at once.
- **The window** is a duration at the client's recent rate. A constant of 16 MiB would choose a slow client's version minutes before it is delivered. The first attempt used 1 s, and apt still took 29 s cold while the same job through `splitkey proxy` took 8.8 s. The guess was that waiting for fills lowers the measured rate, which shrinks the window, which makes the fills serial again.
- **Credits** go along with each request, which costs the origin no wake-up. A client that has pipelined also gets a credit for each fifth of its queue near the end. A frame with which the origin asks for a credit would be exact, but needs negotiation and adds a round trip.
- **Tags of a range that another waits behind.** The scheduler tags long ranges lazily, and sends tags that are not urgent with the next credit. An edge that waits for a fill sends no credit, so it never learned of the next response.
- **The first round trip.** The time between a handshake's two flights is `c + r`. The window and the lookahead start from that time at 64 MiB/s, so nothing changes for a nearby client. At first every connection was owed those tags, and origins refused tens of thousands of 200,000 slow clients; they now come from spare capacity until the client has shown its speed. A trace showed the need: apt's second package has 2.7 MB, and the nine requests behind it waited 190 ms.

The last of these changes broke the outage test. A download that began with 3 MiB of tags held over half of its two-minute reserve, so the sweep that completed the reserve counted as a top-up, and its tags stayed at the origin until the next credit. Now a sweep is urgent if over an eighth of the reserve is missing.

## Removing the 4 s and the early tags

Measured again, each alone: `scripts/benchmark-wide-area emulate --layout eu --jobs apt --rounds 4`, load average over 100.

| | apt, cold | apt, warm |
|---|---|---|
| The window has its own estimator, of 4 s | 9.13 (8.48-10.3) | 3.91 (3.89-3.99) |
| It uses the tagging estimator, of 1.5 s | 10.5 (8.96-11.6) | 4.02 (3.93-4.04) |
| + no early tags | 8.78 (7.25-12.5) | 3.98 (3.90-4.00) |

The early tags and the second estimator are in experiments/pipelines. The warm figure suggests a loss of 3% from the shorter window,
so the window is twice the remaining estimator's 1.5 s. In three more rounds that gave 3.89 s (3.86-3.96) warm against
3.95 (3.90-4.00), and 7.63 (7.50-12.0) cold against 7.22 (7.14-10.5); the cold path differed between those builds too.

Without early tags, the responses behind one of over 2 MiB reach the edge with that one's first credits, not while its first fill waits. In the
simulation of the original mix of five files, the four later fills have started after 0 to 0.9 MB of the first 6 MB (8 seeds).

## The initial window

[W16](bugs/w16-pipelined-response.md) cut the least window from 2 MiB to 512 KiB. Ten small files exceed that, so a new connection's pipeline waited for a credit, the origin's input interval and a second barrier.
`benchmark-deployed long-tail --scale 0.3`, one build with either constant, two alternating runs on a busy machine:

| Least window | Light load: origin µs per request; p50; p99, ms | Heavy load |
|---|---|---|
| 512 KiB | 262-278; 9.5; 22-25 | 130-147; 20-22; 108-221 |
| 2 MiB | 222-238; 6.1-7.9; 19-22 | 112-113; 15-16; 38-40 |

Restoring the constant would reopen W16, an index behind a package of 1.9 MiB. Keeping the first barrier's state would save the barrier but not the wait for the credit.
So responses of up to 512 KiB start within the first 2 MiB after the client has drained everything. A longer response ends that window, and credits do not move it, so a slow client gets it once.
An index behind 2 MiB of small files can again be chosen before a stalled client has read them, which P3 allows.

The table overstates the gain. Two repetitions on an overloaded machine showed none beyond their noise. The least disturbed series had one origin with one worker; medians of three, whose p99 ranges overlap:

| | Light load: µs per request; p99, ms | 3,000 requests a second |
|---|---|---|
| Least window of 512 KiB | 154; 24.8 | 101; 51 |
| Least window of 2 MiB | 151; 21.5 | 97.6; 37 |
| **512 KiB and the initial window** | 144; 22.0 | 98.8; 45 |

An idle Zen 3 guest then showed no gain at all, so **the initial window was removed** (commit c2fa1cbb has it). `bench-deployed long-tail --scale 0.5 --duration 3s` on 11 CPUs,
one build with and without it, median (range) of four alternating rounds:

| | Origin µs per request: with; without | Session p50, ms | Session p99, ms |
|---|---|---|---|
| Cold | 248 (218-304); 242 (220-313) | 12.2; 12.2 | 189 (121-244); 129 (73-203) |
| Light | 189 (186-266); 196 (185-247) | 5.5; 5.4 | 12.2 (11.0-14.1); 13.2 (11.8-14.5) |
| Heavy | 116 (103-124); 116 (110-120) | 8.4; 8.6 | 57 (51-166); 57 (43-74) |

The cold p99 has [another cause](cold-bursts.md).

## Congestion control

All first figures were from hosts with BBR, but most distributions default to CUBIC. The emulator's namespaces may only choose Reno, which shares the two behaviours that matter. Seconds, 3 origins in eu, one run each on a busy machine:

| Hosts | apt, cold | Image, cold |
|---|---|---|
| Reno | 13.5 | 14.4 |
| Reno, `tcp_slow_start_after_idle=0` | 8.2 | 9.9 |
| Reno, with BBR on the HTTP links | 8.6 | 10.1 |

Warm times did not differ. The socket option won because it needs no system-wide setting, which a package that clients install too should not change, and because BBR also survives loss. Relay links keep the default: [their p99 is better with CUBIC](links-under-loss.md). `SO_SNDBUF` is no use against the 4 MiB limit of `tcp_wmem`, since `wmem_max` caps it, often at 208 KiB; fills use several connections instead.

## Digest mode

hyper's server reads a pipelined request only after it has written the previous response, so `splitkey proxy` was serial. apt took 93 s cold and 19.7 s warm through it (emulated, one run), the worst of all clients. A reader in front of hyper now starts each request as it arrives: 6.8 s and 5.4 s on separate machines. Pipelining the manifests on one session would save origins up to 9 handshakes per apt run, but hyper's client cannot pipeline, and the bodies need separate connections anyway for their fills to overlap.

A response that waited long is revalidated with `HEAD` instead of being dropped. Dropping would waste a handshake and the buffered bytes of nearly every package of a slow client.

The handshake with the edge overlaps with the request for the manifest, which saves two round trips to the edge, 20 ms of about 300. The key is compared afterwards, before the token is sent.

## Round trips that stay

| Idea | Why not |
|---|---|
| False Start, resumption or 0-RTT | Clients use False Start only with AEAD suites, and every connection needs a full handshake |
| A precomputed ServerKeyExchange at the edge | Its signature covers the client's random |
| Tags for the request that will probably come next | A sequence number gets one tag, so a wrong guess ends the connection |
| Sending a small file's bytes with its tags, the first time that an origin serves it | The edge would not cache them, so the miss moves to the second client. The origin does not know what an edge lacks |

Of the 6.0 s of 50 small packages in turn, 5.77 s is the floor. Most of the rest is BBR's pacing toward the client, which spreads 45 kB over 4 ms and costs nginx the same.
