# Charging what a request costs

## Problem

Release 0.1.0 had budgets for connections, handshakes, the uplink and passthrough bytes. Whatever else a client or an edge
could cause was free. Each flood below is now a test in `tests/tests/limits`, which kills a node that outgrows a cap and runs
honest clients beside the flood. Every one of these tests fails against 0.1.0.

The figures of 0.1.0 are from the review that found the floods. The new ones are single runs of the tests, development profile.

| Flood | 0.1.0 | Now | Mechanism |
|---|---|---|---|
| 300 connections, each with 32 unread requests of 512 ranges; 128 MiB budget | Origin +1.8 GiB | +44 MiB | Unread responses |
| 1,000 connections, each with 160 unread listings of 14 kB | 598 MB sent, edge +1 GiB | 272 MiB, +229 MiB; with a 1 GiB budget 124 and +66 | Unread responses |
| `HEAD` of 40,000 entries | 10 ms each | 11.6 ms once, then 0.18 ms with the honest clients' work | Passthrough budget, cached length |
| 2 slow and 22 unread passthrough downloads | Budget gone | A third image and all small files are served | Passthrough budget |
| 4,096 unfinished heartbeats | 70 MiB per connection, held after `revoke` | +24 MiB in all; `revoke` closes them | Route limits |
| A loop on `/edge/renew` | 23,000 a second, 124 Mbit/s | 27 in 4 s, 0.4 Mbit/s | Route limits |
| 2,000 invalid 16 kB server names, and as many on the link port | 192 MB of log | 36 kB | Log limit |
| Idle connections to the metrics port | Every descriptor | 128 | Eviction |

## Unread responses

The pipeline window counted the bytes of bodies, but 512 one-byte ranges are 56 kB of text and 1,025 queue entries.

The first design was a second, small window per connection for such costs. It has two faults. An edge sends credits once a
second unless a large window waits, so a client that fetches listings in turn would stall for a second every 64 KiB. And any
window times 100,000 connections is no bound.

So the cost is charged to the memory budget until it is drained. That alone allows 3.6 GiB, much of it at the edge, so it
must also fit in 1/32 of that budget. A busy honest connection has a second of responses outstanding, because of the credits.
An eighth of what a connection has drained is therefore exempt from the smaller budget: a client pays for it by reading.

## Passthrough

Charging a body in full at its start let a client hold gigabytes by reading nothing. Charging only as it is sent admits any
number of images at once, which then share 1 MiB/s. The reservation is between the two: 8 times the bytes sent, and at least
1/256 of the body. A body still starts only if all of it would fit.

The price is that images which start together can outgrow the budget. Earlier, all but one got 503; now they slow down. Under
the share rule alone, one that had used much would get nothing for minutes and time out. So each body gets its part of the base
rate every 2 s, as a deficit that only unused refill clears.

A cache of listing lengths alone does not bound `HEAD`, because symbolic links give a directory any number of paths, and the
path is part of the listing. Measuring is charged too.

## Outage reserves

A reserve is up to 32 times what its client has read, so a client that reads 32 MiB and stalls leaves 2 MiB of tags at its edge,
and one that aborts has made the origin send them for nothing. Nothing bounded the sum over connections.

Charging them to `connection_memory` would let reserves refuse connections: 14,000 honest downloads fill it. They have a budget of
their own, whose shortage only shortens reserves. Releasing it at a close would leave aborts free, so undrained tags turn
into spending, which refills at 5% of the default uplink cap. Downloads under 8 MiB never take the budget's lock.

Pipeline windows needed nothing. A window is at most 8 MiB more than the client has read, its heads and parts are charged as unread
responses, and its content is not in memory. Its tags stay within the lookahead, which is at most 512 KiB of tags after 256 MiB were read.

## Routes

A route declares its roles and limits, and the listener enforces them. A layer on each handler would leave a forgotten handler
without limits, while the listener refuses an edge any path that it does not know.

- A 429 costs uplink too, and holding excess requests instead costs memory: 1,024 streams on each of 64 connections. Refusals
  have a rate of their own, beyond which the credential's connections are not read.
- hyper does not poll a body that flow control blocks, so a timeout in the body never fires. The last frame even stays in the
  library after the body has ended. The permit therefore travels in the frame's bytes, and the connection's task checks it.
- Not charged: the acknowledgements of HTTP/2 `PING` and `SETTINGS`, which are no longer than what the peer sent.

## The log and the metrics port

Each log statement has one rate limit, instead of a check wherever a peer can cause a message. rustls's own log is off,
because it prints what the client sent. A limit on metrics connections alone would let idle ones lock the scraper out, so the
oldest connection of the busiest address is closed instead.

## Responses of many ranges

A response was charged until it had drained, but its connection kept the capacity of its queues. After one response of 512 ranges, each of 1,000 idle
connections held 231 kB at the origin, for a charge of 32 KiB. The queues now shrink to twice their length when they are under a quarter full, at
the edge too, and the same connections hold 10 kB. Raising the charge for a part would have left idle connections uncharged.

An attach copies its descriptor's parts into a stream, and was charged only as a connection. It now pays for the parts as the home does.
