# Blocks, rules, rates and quotas

## Problem

Edges cannot read requests and origins cannot firewall clients, so nothing could stop a crawler. The goals were: a block at every edge within 2 s, 100,000 networks
for under 2% of CPU time, no resending of the list for one more block, limits in all three modes, and no way for one edge to spend the quota of another's clients.

## Getting the list to the edges

| Option | Result |
|---|---|
| In the heartbeat's reply | postcard messages have no optional fields, so 0.4.0 would fail on it |
| The whole list on each change | 600 kB × 1,000 edges for one address |
| A log of changes, as for takedowns | Needs a bounded history, a fallback to the whole list, and versions that survive a restore |
| **256 hashed buckets** | The edge sends its bucket hashes and gets the buckets that differ. No history and no state per edge; a first copy is the same exchange |

An edge polls every origin, so one that is cut off withholds nothing, and fetches after a read barrier, so one that is behind undoes nothing. The poll was meant to be
a stream that an idle origin never touches, but the listener closes a response without progress, and an edge's routes must time out within 120 s. So it is repeated
every 110 s, beside 110 heartbeats.

Three origins and 20 edges, development build, three runs each. The time runs from the command's start until every edge's metric has changed.

| Networks | Load the list | One more block | Control bytes per edge, with heartbeats |
|---|---|---|---|
| 0 | | 0.03, 0.04, 0.04 s | 320 to 440 |
| 100,000 | 0.21 s | 0.14, 0.09, 0.08 s | 2,700 to 3,200 |
| 1,000,000 | 5.0 s | 0.64, 0.45, 0.39 s | 24,300 |

The 5 s were 31 replies, each followed by a rebuild of the set; a reply now has four times as many networks. An edge with a million used 95 MB more.

Lookup is a binary search over disjoint ranges, once per connection. With 100,000 addresses, 2,000 client addresses among them and a new connection for every request,
`perf` gave it 1.08% at the edge and 1.08% at the origin, nearly all cache misses. Totals were within the noise: the origin took 127, 120 and 121 µs per request without the list and
125, 123 and 120 with it, and the edge 97, 94 and 88 against 92, 91 and 91. An index of /16 prefixes would remove most misses, and was not needed.

The origin answers a blocked `Open` with an abort. A refusal would make the edge retry elsewhere and hold back the client's whole /24.

Changes are ordered like other administrative requests, under one subject, because a subject per network would grow without bound. Concurrent commands then
supersede each other, so the command repeats itself.

## Capping a rate

| Option | Result |
|---|---|
| The edge paces its socket | Needs a new frame, fails at 0.4.0 and lying edges, and is per connection |
| Withhold credits from the tag scheduler | Its lookahead and outage reserve run megabytes ahead, and an edge moves a download whose tags are late |
| **Queue the body in slices** | The path of passthrough bodies, with splices in split mode. The range's end is announced once, so the edge fills it as one |

A body that fits the client's burst takes the ordinary path. In digest mode an origin has no hold on the edge's stream, so it sends a paced body itself; clients of 0.4.0 accept that.
With a cap of 2 MB/s on three origins, one curl got 2.18 and 1.97 MB/s over 10 s, and six together 2.31 MB/s, including the burst of each origin.

## Quotas

Usage is kept by edge, rule and address. Admission's rule, by which other edges' claims count up to a multiple, would still let an edge spend some of another's
quota. The price is one allowance per edge. Origins send each other their charges, since an edge spreads one client over all of them. A body is charged at its start and
refunded at its end, because charging progress lets any number of parallel downloads start.

A used-up quota first gave 429 with `Retry-After` until midnight. `splitkey get` then slept that long, so it is now 403.

Origin µs per request on kept-alive connections, three alternating runs: 11.5, 10.5 and 10.7 without rules; 10.4, 11.0 and 11.2 with ten `User-Agent` rules that do not
match; 12.1, 11.9 and 13.2 with a quota on every request.

## Reading lists

One reader serves block lists and the DNS server's map. Skipping every line without a network would hide a mistyped one, so only lines before the first network may
lack one, and only if nothing in them resembles an address. Of 79 generated variants of two files, none was misread. It refuses, with the line number, a total row, a
Markdown fence and a cell with a line break.
