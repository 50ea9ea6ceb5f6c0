# Shared pools, and whom each charges

## Problem

Several pools charged nobody, or the wrong party, so one heavy user excluded the others ([H630](bugs/h630-two-prefixes-exclude-all-others.md),
[X616](bugs/x616-one-client-takes-all-descriptors.md), [X615](bugs/x615-descriptors-exceed-uplink-cap.md), [H602](bugs/h602-slow-publisher-takes-upload-memory.md),
[B622](bugs/b622-idle-connections-fill-edge.md), [B780](bugs/b780-slow-passthrough-takes-edge-memory.md)). The rule is that a pool is charged to the party that
uses it, and that only heavy parties are refused.

Most pools follow the *share rule*: a party may hold a fixed multiple of what is unused ([admission](admission.md)). An edge can state any client address, so each pool
that charges prefixes also has a hard limit for the edge. The list comes from the code's budgets, semaphores and tables. A row with a bug's ID has a case.

## An origin's pools for clients

| Pool | Charges | A party beyond its share |
|---|---|---|
| Connections, their memory, handshakes | Prefix and edge | Is refused before the handshake, and its idle connections close first (H630) |
| Connections of downloads that must move to a full origin | Prefix and edge | Waits for room |
| Unread responses | Prefix and edge | Waits for its own credits |
| Refusals of long downloads | Prefix and edge | Gets a longer `Retry-After`, and then loses its handshakes (H633) |
| Outage reserves | Prefix and edge | Gets shorter reserves |
| Wasted tags | One of 256 groups of prefixes | Gets shorter reserves (X612) |
| Cold content | Prefix and edge | Gets 503 |
| Reads of the catalog | Prefix and edge | Waits for 5 s, and then gets 503 |
| Reads of the bucket | Prefix and edge; for a fill, the edge | Gets 503; a fill waits |
| Passthrough bytes | Prefix and edge | Gets 503, or slows down. Spent bytes return only in hours, so two loops leave little ([H170](bugs/h170-passthrough-loop.md), open) |
| Passthrough windows | Prefix and edge | Gets a window of 128 KiB (B780) |
| Descriptor table | Prefix and edge | Gets no further descriptor (X616) |
| Copies of multipart descriptors | Prefix and edge | Gets its descriptor later (X615) |
| Queues of tagging and handshakes | The heaviest recent prefixes | Is refused at a shorter delay than the others |

## An origin's pools for edges, origins and publishers

| Pool | Charges | A party beyond its share |
|---|---|---|
| Uplink, for relay traffic | Edge | Loses its priority, and then its new connections |
| Uplink, for fill | The edge that asks, in turn with the others. All other origins are one party, and so are descriptors | Waits, and its clients get 503 for cold files. An edge that fills for a peer pays in its place ([X614](bugs/x614-edge-floods-origin-through-peer.md), open) |
| Links, RPC connections, transfers of fill, remote reads | Edge, with a fixed limit each | Waits or is refused |
| Requests on each route | Credential | Gets 429 |
| Handshakes on the link port | Source address | Waits or is refused |
| Metrics port | Source address | Loses its oldest connection |
| Memory of uploads to a bucket | Credential | Waits for 5 s, and then tries another origin (H602) |
| Running publishes, transfers, checks of copies, open publications, claims | Credential, with a fixed limit each | Waits or is refused (X610) |
| Staged paths | Credential | Is refused, but by default only at about 20 GB of memory ([X801](bugs/x801-open-publish-stays-in-memory.md), open) |
| File descriptors | Nobody: the limits above bound them | The origin as a whole stops accepting (H627) |

## An edge's pools

| Pool | Charges | A party beyond its share |
|---|---|---|
| Client connections | IPv4 address or IPv6 /64, once half are in use | Is reset. From 80%, idle connections of any client are drained (B622) |
| Connections on port 80 | The same, by the share rule | Is closed |
| Responses to peers | Peer, 32 MiB each | Waits |
| Fills in flight | The next hop. Waiting readers come first, in their order | Waits (X614) |

## The proxy's and the DNS server's pools

| Pool | Charges | A party beyond its share |
|---|---|---|
| Connections of a shared proxy | Address, up to three quarters | Waits, and loses its paused downloads to an address below an equal share (H200) |
| DNS over TCP | Address | Loses its oldest connection (X618) |

## Pools that charge nobody

| Pool | What its exhaustion does |
|---|---|
| Caches of content, chunks and pages | Eviction causes misses, which the pools above charge |
| An origin's fetches and queries of remote content, lookups, examinations of long batches, pulls of packs | They wait in their order. Each request is first counted against its client, edge or credential |
| Four computations of SHA-256, for files that were stored without one | The request waits, and tries again |
| An edge's read-ahead, disk reads and write queue | A shorter read-ahead, a fill instead of a late read, or a write that is dropped |
| The proxy's early starts of pipelined requests | The request starts at its turn |
| The proxy's 256 MiB for paused readers | A paused download resumes with a new request |
