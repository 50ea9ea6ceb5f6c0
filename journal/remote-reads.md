# Reading content that is not on the origin's disk

## Problem

With one full disk of three, 28% of the requests for a confirmed file got 503. An origin could already continue a *corrupt*
copy from its peers, but in two separate mechanisms, for tags and for fill, each with its own queue and its own fetch of the
same segment. An *absent* blob was refused, and `export` and `backup` stored it locally first.

## Options

| Option | Result |
|---|---|
| Have edges avoid the origin sooner | It already did after 30 s. An edge may reach no other, and an origin that caches an object store always lacks most files |
| Send the request to another origin | Impossible: the TLS session is at this one |
| One reader behind the blob store | Chosen |

`RemoteReader` takes any `RemoteSource`; that is the peers, or [the bucket](bucket-cache.md). A source can return only a `VerifiedSegment`, whose one
constructor checks the hash, so it can try another copy after a bad one and no caller sees unverified bytes.

| Rule | Why |
|---|---|
| One fetch for each segment, as a task that ends with its last waiter | A waiter that is not polled must not stall the others, and cancelled requests must not queue work |
| 32 fetches, 4 MiB from each peer, and a part of that for each edge | Memory, and a slow link that repair needs too |
| A cache of 128 MiB | The tags and the edge's fill read each segment at about the same time |
| Tagging threads copy from that cache, and never wait for the network | Hot remote content is tagged like local content |
| The lookup asks the source outside the four batches of disk lookups | A silent peer delays no local file |
| A failed fetch makes the workers look the blob up again | 503 instead of 200 and a reset ([H96](bugs/h96-lost-file-gives-reset.md)) |
| Fill reads remotely only for a blob that is pinned or leased here | Otherwise 404 sends the edge to an origin that has it, which costs one transfer instead of two |

The cache library's own single flight was not used: after a failure, each waiter repeats the fetch in turn, with its 8 s timeout.

**Pins are local**, so the peers could collect a file in the middle of a response. An origin now names to them the pinned and leased
blobs that it lacks. Each request replaces the previous one, so a takedown waits no longer than the response; a review had pointed
out that a fixed duration would delay it. Each deletion also asks for them ([H173](bugs/h173-peers-miss-hold.md)). Limits: a hold lasts 15 s
without contact, and is ignored by 0.4.0 peers. Retention covers both, except after a takedown. Remote reads count toward the
sender's uplink cap, unlike repair ([B120](bugs/b120-remote-reads-exceed-uplink-cap.md)).

## Measurements

Three origins on one busy machine, development profile, loopback; three alternating runs with new files.

| Through | One download of 100 MiB | Files of 4 kB, 8 pipelines | `export` of 600 MiB and 6,000 files |
|---|---|---|---|
| An origin that has them | 266 to 377 MB/s | 6,200 to 6,700 a second | 0.9 s |
| A full origin | 257 to 304 MB/s | 2,000 to 2,600 a second | 1.6 s |

The full origin read 100 MiB for each download. With the cache's default policy it read up to 182 MiB, because a full cache gave new
segments only 3% of its space. The tags of a slow client can run further ahead than the cache reaches; its segments are then read twice.

## Why one origin keeps a blob that the others have deleted

Two fault runs had shown that: a taken-down blob for 91 s, and an unreferenced one 25 s after the run. An experiment on release 0.4.0's
source, with no retention and an audit each second, read one file in each way and then replaced all of them:

| Last use | Kept by | For | Cause |
|---|---|---|---|
| None, or a split download | Nobody | 2 s | |
| A short digest download, also with a takedown | The origin that sent the manifest | 3 minutes | Its lease, which no renewal had spread |
| A download with a descriptor, during a crash | The restarted origin | 3 minutes | The lease that stands in for its descriptors |
| A download during a restart in place | That origin | `drain_timeout` | The saved pin, since the edge may fill after the last tag |

The first is the only one that a takedown did not end, so it explains the 91 s. A lease on taken-down content now ends 15 s after its last
grant or renewal. Any of the three explains the 25 s; that run's data is gone. They are not faults: each protects a download that
may still be running, and all end long before the default retention of 48 h, which the fault runs shorten to 30 s.
