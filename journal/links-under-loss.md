# One link or several

## Problem

A link multiplexes every connection of a worker over one TCP stream, so a lost packet delays all of them. More links limit that, but 1,000 edges with 16 workers and one link from each worker to each origin take 16,000 of an origin's 20,000 descriptors.

## Method

`experiments/links-under-loss/run` starts a real origin and edge in a network namespace. The kernel has no netem, and a TCP proxy would hide the round trip from loss recovery, so a TUN device reflects packets after 50 ms and nftables drops 1% in each direction. Cached 59 kB packages arrive as a Poisson process. The table gives download times in ms for three runs of 40 s, on a busy machine whose floor was 104 to 109 ms.

| Links | Loss | Requests/s | Congestion control | p50 | p99 |
|---|---|---|---|---|---|
| 1 | 1% | 500 | BBR | 154, 164, 182 | 348, 373, 422 (1,180 in a trial run) |
| 4 | 1% | 500 | BBR | 104, 113, 114 | 299, 303, 307 |
| 16 | 1% | 500 | BBR | 104, 110, 110 | 250, 266, 270 |
| 1 | 1% | 500 | CUBIC | no run ended within 100 s | |
| 16 | 1% | 500 | CUBIC | 103, 104, 104 | 246, 256, 256 |
| 1 | 1% | 20 | BBR | 104, 108, 110 | 238, 252, 360 |
| 4 | 1% | 20 | BBR | 104, 108, 109 | 244, 283, 287 |
| 16 | 1% | 20 | BBR | 104, 108, 109 | 319, 336, 356 |
| 1 | none | 500 | BBR | 103, 108, 109 | 250, 258, 279 |
| 1 | none | 500 | CUBIC | 103, 103, 104 | 111, 112, 115 |
| 16 | none | 500 | BBR | 103, 104, 104 | 115, 116, 121 |
| 1 | none | 20 | BBR | 104, 104, 104 | 111, 113, 114 |

## Findings

- The request rate per link decides, not the number of links. Up to about 125 requests/s, loss costs only the requests that it hits. At 500, it raises the median by half.
- One CUBIC link at 500 requests/s did not keep up at all. The usual throughput formula gives it about 180 kB/s at this loss and delay, and the headers and tags need about 250 kB/s.
- At a low rate, 16 links had a worse p99 than 4. An almost idle link has no later packet to reveal a loss, and waits for a timer.
- The lossless p99 of 250 ms was a surprise, and the first guess, handshakes of new connections, was wrong: CUBIC has the same handshakes and a p99 of 112 ms. The figure fits BBR's PROBE_RTT, which allows 4 packets in flight for 200 ms every 10 s, while this link has 50 small ones in flight.

## Decision

A worker has at most one link to an origin, and links to only as many origins as even load needs, two at least. An edge with 16 workers and 8 origins has 32 links, 4 to each origin, so 1,000 edges cost an origin 4,000 descriptors. The design target of 50,000 requests/s is then under 2 per link, far below the rate at which more links help. No option for more links was added: `relay.workers` already is one.

Fixed assignments need no rebalancing after an origin restarts. If both origins of a worker fail, the listener gives new clients to other workers.
