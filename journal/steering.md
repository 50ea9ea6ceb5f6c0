# Steering

## Problem

DNS must stop naming a dead or corrupting edge within 5 s, and an edge's own report proves nothing.

## Health

| Signal | Finds a dead edge | Finds a corrupting edge | Used for |
|---|---|---|---|
| Heartbeats | After the 5 s member timeout, plus a poll | No | The list of edges, load and draining |
| MAC failures that clients report to origins | No | Yes, but any client can frame an edge | `status` only |
| A digest-mode download | Yes | Misses the CBC path that most clients use | Not used |
| A split-mode download (chosen) | Yes | Yes | Health |

With one probe a second and a 3 s timeout, `scripts/test answers_name_near --no-capture` printed 0.53 s
for a killed edge, 0.15 s for a corrupting one and 3.3 s for one that stalls, on a machine at a load
average over 120. The bounds are 1.35 s, 1.35 s and 4.35 s.

One failure removes an edge. Waiting for two would put a stalled edge at 8.6 s. The price is that an
origin's pause removes some healthy edges for about 2 s, which the fallback tiers absorb.

## Answers

hickory's in-memory zone handler cannot vary an answer by client, so we implement its request handler
and keep its codec, sockets and zone file parser.

"Never empty" has one hole: a server that has just started and has verified no edge. Naming addresses
that edges merely claim would let one edge point the site's clients at any host. An empty answer would
be cached. SERVFAIL makes the resolver ask the next server, so that is the answer.

## Findings

- hyper reports some connection errors to the response body as the bare text "connection error". A
  corrupt record then looked like an outage, and the edge would have returned after 2 probes instead
  of 60. The probe now takes the cause from the connection's own result.
- Of 57 re-saved forms of a CIDR map, none was misread except the empty file, which silently made every
  client's region unknown. It is now refused. Swapped and extra columns are refused with the line number.

## Overloaded origins

Found by reading the code. At five times their capacity, origins refuse about four connections in five, probes included.
An edge needs two passes in a row, so about 4% of the edges would be healthy, and DNS would send every client to them.

Counting a reset as healthy would keep a single overloaded or broken edge in DNS. So edges whose probes are only reset stay
in DNS while they outnumber the healthy ones. A closed port, a timeout and corruption always remove an edge.

## Test downloads, as released in 0.3.0

| | Edge without a finding | Edge with one, which comes first |
|---|---|---|
| Bytes read | At most 2 MiB | Past the cut, at most 16 MiB |
| Interval per edge | At least 30 s; about 10 minutes with 300 edges | At once, then at least 30 s |
| All tests of one DNS server | 1 MiB/s | 8 MiB/s |
