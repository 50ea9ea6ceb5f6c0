# Peer fill

## Problem

Origins must send each segment about once, although edges disagree about the membership and any of
them may be slow, dead or lying.

## Rendezvous owners against regional parents

20 cold edges in 5 regions, a 40 ms round trip on every hop, about 900 Zipf package downloads, three seeds:

```sh
fleet-scenario zipf --edges 20 --regions 5 --packages 500 --images 0 --mix package --modes sha1 \
  --slow 0 --aborts 0 --rate 60 --duration 15s --round-trip 40 --edge-set fill.topology=TOPOLOGY
```

| | `rendezvous` | `regional-parent` |
|---|---|---|
| Origin fill, MB | 533, 608, 571 | 1,040, 1,348, 812 |
| Between regions, MB | 830, 1,030, 629 | 0 |
| Download p50, ms | 197, 180, 154 | 143, 154, 141 |
| Download p99, ms | 1,310, 1,180, 844 | 795, 934, 844 |

Parents save a hop and all traffic between regions, but their origin traffic grows with the number of
regions: 30 copies of a popular image. The origin uplink is the scarce resource, so rendezvous is the
default and parents are a switch.

## Loops

The first design put a tier (regional or global) in each request. Single flight defeats that: with
differing views, two edges' requests can join each other's fills and deadlock. Asking only peers with a
higher score needs no field, because scores do not depend on views.

Permits can deadlock across segments too, so there is one pool per distance of the next hop.

A hedged request could name the peer to bypass, which would save one hedge delay. It was rejected
because one edge's wrong or malicious suspicion would then cost an origin copy.

## Hedging without multiplying origin traffic

When the origin's uplink is the bottleneck, every edge sees slow peers. Three rules prevent all of them
from turning to the origin. They were designed together and not measured separately.

1. The delay follows the mean latency, and doubles with each hedge.
2. The origin refuses a hedge for a segment that its own cap delays.
3. A peer is avoided only if a node that was asked later delivers first, by a whole hedge delay.

`fleet-scenario cold-image` gives 1.002 copies with 40 edges, with two of them paused (longest stall
0.73-0.79 s), with an 80 ms round trip, and with 300 edges in 30 regions.

## An owner that exploits rule 2

A faulty edge that withholds a segment, and meanwhile downloads it from the origin in a loop, had every hedge refused. Its
peer's client was reset after 30 s (`scripts/test owner_that_saturates`).

| Option | Verdict |
|---|---|
| The edge drops the hedge flag after some seconds | Under real saturation every waiting edge would take its own copy |
| Refuse only while the transfer is young | The owner requests it again |
| Per requester, refuse until the owner has had 32 MiB worth of uplink turns (chosen) | The owner cannot reset it, and gains no more delay than a correct edge with a backlog |

At 100 Mbit/s the download now completes and the owner is avoided within 8 s. With three origins at 10 Mbit/s, `cold-image`
makes about 400 hedges and takes 1.006 copies, before and after.

## Idle connections

Connections between peers have no idle timeout, which was suspected to be a leak. A client with 1,000 idle peers held
114 MB for both ends, and returned to its initial 12 descriptors within 1 s of their exit, twice in a row. TCP keepalive
covers peers that vanish. A timeout would add two round trips to a cold fill, so there is none. But an edge reserved only
1,024 descriptors for up to 4,000 such connections; it now reserves 5,120.

## Transient stalls

The assumption that avoiding a healthy peer is nearly free was wrong. The long tail has one copy per
region, so avoiding its owners sends it to the origins again. On a machine that stalled for seconds,
two of three warm Zipf runs had origin shares of 1.38% and 1.43%, with 55 to 75 avoidances; the run
without any had 0.50%.

A peer with 20 timely deliveries is now avoided only until its late response arrives. With 12 warm edges,
paused four at a time for 2 s, three times in 20 s, origin share fell from 2.19-2.30% to 0.80-0.88%
(three paired runs).

## Edges that are short of CPU

On two starved cores, the 40-edge test measured 1.43 copies: edges blamed peers for their own
scheduling delay. An edge whose hedge timer fires late now waits 50 times that lag, up to 4 s. With two
40-edge fleets sharing one core, three runs gave 1.00, 1.59 and 2.84 copies before, and 1.00, 1.09 and
1.25 after.

## Scheduling and read-ahead, as released in 0.3.0

Concurrent requests for a segment share one fetch, and each chunk goes to clients and peers as soon as it is verified. A peer sends the awaited chunk first.

Each next hop has a budget of `fill.concurrency` × 2 MiB in flight, so a slow node delays only its own fills. A fill counts as at least 256 KiB.
Fills of up to 1 MiB have their own budgets and connections, and never wait behind larger ones. Queued fills start in this order, and oldest first:

| Priority | Starts while the budget is used less than |
|---|---|
| A client or a peer is waiting | 100% |
| Read-ahead, and later responses of a pipeline | 75% |
| Prefetch | 25% |

The serving edge enforces 32 MiB per budget, until the last byte is in the socket. A queued fill whose clients have left is dropped.

After its first miss a response reads ahead: 16 MiB if it starts at the beginning of the file, and otherwise 2 MiB. That doubles, up to 64 MiB, when the client has to wait,
and decays while it does not. A client slower than 256 KiB/s gets none. All read-ahead together uses at most an eighth of the memory tier.

## Holders, as released in 0.3.0

An origin sends a small file that no edge has yet together with its tags. That edge, the *holder*, stores it. Origins name the holder with the tags of later
responses, and to an owner that asks them. Its region then fills from it directly, and other regions through their owners. So a file that is requested once crosses one link and takes one disk.
A holder that is not next to an origin offers the file to its gateway at once, which serves the other regions. If a holder has lost the file, the origin sends it again.

Such a *push* needs a request for a whole file of up to 1 MiB, spare uplink capacity and a link that is not congested; otherwise the edge fills. The origins
of one `region` tell each other the holders every 25 ms, and keep them in memory, at up to 40 bytes per file. If all of them restart at once, each small file may leave once more.

## Excerpts, as released in 0.3.0

A range shorter than 2 MiB is filled as *excerpts*: only the 64 KiB groups that it overlaps, if those are at most 256 KiB
and a quarter of their segment. Excerpts take the segment's route and stay in memory only. Once those of one segment add up
to a quarter of it, the whole segment is filled and stored. So a one-byte range costs 64 KiB, and many
scattered ranges cost at most 1.25 times the segment.
