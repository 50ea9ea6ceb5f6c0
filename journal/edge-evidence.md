# Finding an edge that cuts downloads

## Problem

An edge that cut every download at 500 kB passed every check. The access log has only starts, the probe's file is shorter than the cut,
and the status showed the edge's own figures. At 300 edges, two DNS servers also made 600 probes a second, beside 463 downloads.

An origin has little to go on. A client's abort and an edge's cut both arrive as a Close frame; credits and client addresses are the
edge's word. Only the released bytes and the handshake's duration are the origin's own.

## Deciding that an edge is bad

Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| The fraction of cut responses | One client can abort thousands. And with a median file of 59 kB, an edge that cuts at 500 kB completes most responses |
| One vote per client network | An edge with one client network, as in any test, is never decided. Short responses still outvote the long ones |
| A longer probe file | 1 MB a second through 300 edges is 2.4 Gbps per DNS server, and the cut can lie past it |
| A missing close_notify | Many clients send none, and a cut client may send one |
| Votes per length threshold, then a test download (chosen) | Misses an edge that both lies and recognizes the DNS server |

Votes count starts against cuts, not completions against cuts: aborts end sooner than completions, so the first minute of a release day would
look like a fault. Networks are hashed to 64 bits, so the origins' evidence merges with OR, a client that reaches eight origins has one vote,
and an edge that invents addresses costs no memory. Clients choose the tested file, so a failure counts only around a success on another edge.

## What real clients showed

Twelve complete downloads per client of 100 kB to 40 MB, on loopback, through an honest edge:

| Client | Cut, edge of 0.1.0 | Cut, edge that sends a last credit |
|---|---|---|
| curl, wget | 0 to 1 of 24 | 0 of 24 |
| Python's urllib | 6 to 8 of 12 | 0 of 12 |
| `aria2c -x4 -k1M`, which does abort its segments | 14 to 15 of 33 to 34 responses | 7 to 9 of 26 to 29 |

None caused a finding. Nor did a load with 20% aborts from one address (138 of 2,563 responses cut). The last credit is 20 bytes in the deferred write of the Close frame, so it wakes nobody.

**A wrong guess:** that an honest relay's credits show a cut in front of it. Behind a proxy that cut at 500 kB, 0 of 5 downloads of 700 kB and 1 of 5 of 2 MB
counted as cut, because the edge had written them into socket buffers. Keeping a long response open for a second after the claim, and counting a reset
in that time, made both 5 of 5, and added no false cut above. Thresholds are therefore up to a few MB past the real cut.

With 16 MiB files, `status` names the edge 0.8 s after the first cut, and DNS drops it within 5.3 s
(`cargo test --workspace --test steering evidence -- --nocapture`). An edge that was busy and healthy first needs up to 40 s for a finding, until cuts are two thirds of the minute.

## Probes

| Option | Why not |
|---|---|
| By `User-Agent` or path | Any client could hide its downloads |
| By address | The edge states it |
| By ALPN or SNI | The edge sees the ClientHello |
| A secret of the origins | Needs a catalog entry, or one secret per origin in each request |
| The DNS server's own secret in a request field (chosen) | A restarted origin logs up to a second of probes |

## Logs

A second line in the access log would be counted twice by its parsers, and a line written at the end would come minutes late and be lost in a crash. So the outcomes have a file of their own.

## Cost

A response costs a queue entry and a few counters of its link, which the existing 500 ms tick flushes. In a profile of an origin that served 4,000 requests of 70 kB a second
(test profile, loaded machine, one run each), the new functions had about 0.4% of the samples, and formatting the outcome log about 0.5% more. Inlined parts are not in these figures.

## The status page

With eight origins' synthetic reports, the overview is 30 kB at 300 edges and 38 kB at 3,000; one test builds, merges and renders both in 0.13 s. Collapsible regions were rejected because
the refresh closes them and the page has no script; each region has a URL instead. Chromium's screenshots showed the edge table overflowing 1,440 pixels. A single limit on the list of problems would have let
30 cutting edges hide 60 that were down, so the limit is per kind.

## The vote, as released in 0.3.0

For each power of two from 64 KiB to 16 MiB, each client network (/16 or /32) has one vote on an edge. It votes against the edge if two thirds of
its responses of at least that length ended before it in the last minute. Three quarters of the votes and three such responses make a `cut_finding`.
Lengths are those that the edge claims, which include what socket buffers held.
