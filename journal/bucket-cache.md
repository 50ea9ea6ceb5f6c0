# The origins' cache of the bucket

## Problem

With [a bucket](bucket.md), a miss is normal. It must cost one request, a hit must cost what a local blob does, and the disks of nearby origins should add up.

## Options

| Option | Result |
|---|---|
| Cache whole blobs in the blob store | Not built: one range of an image would fetch gigabytes, and each write is synced |
| The edge's disk cache | Not built: it trusts a 64-bit checksum after the first verification, and an origin tags only what BLAKE3 has verified |
| **A file for each segment, behind the store's read path** | Chosen. Every caller gets it, also the reads that do not block. A takedown is an `unlink`, and two processes can share the directory. It costs an inode for each small file |

Eviction is `quick_cache`'s, which keeps what has been read twice. There are two indexes, so that copies of other origins' segments go first.

An origin asks only an origin with a higher rendezvous score, so requests cannot form a cycle even while views differ. Fetches of owned segments
have permits of their own: with shared ones, two origins could each spend all of theirs waiting for the other.

## Failures

The lookup before a response fetches its first segment, so a fault gives 503 instead of 200 and a reset. The bucket counts as failing when no read has
been answered for 2 s, whatever the cause; a count of errors would miss a hang, and a cancelled request. Probes of one byte of a random object then decide ([H606](bugs/h606-throttled-objects-go-unnoticed.md)). While it fails,
a response starts only if the region has cached its whole range. Responses that have started keep retrying, since a short outage should not cut them.

## Measurements

`scripts/benchmark-bucket`; docs/object-storage.md has the current figures.

| Change | Bytes from the bucket per distinct byte, with three caches 85% full and four restarts |
|---|---|
| First version: after a restart every file counted as owned, and copies had at least 10% | 1.69 |
| The class in the file's name, and 5% for copies; changed together | 1.00 |

Warm `packages` traffic costs what local blobs do, but `long-tail` costs 6 to 14% more at one origin and 18 to 36% more at three. A profile of three origins
had equal time in the relay threads, and the excess in the control threads: requests that spill to an origin whose own cache lacks the file are fetched from
its owner.

A profile of one origin showed 3.5% in `open` and `close`, and 1% in the cache's indexes. The cache now keeps its files open. With 1,200 files, three alternating runs took 124, 124 and 114 µs
for a request before, 108, 117 and 115 after, and 122, 133 and 123 with local blobs. The noise is as large as the gain, and a tail longer than the descriptors gains nothing; only packs in the cache would help that.

At three origins, the 7% of the requests that spilled to a second origin were its first reads of those files, so that excess was the cost of misses.

Alternating runs on a shared machine had more noise than the 5% in question. Now both sites get equal sessions at the same time, after a first round that is not counted. With a corpus of ten caches,
caches that other files have filled, and no request to the bucket meanwhile, in µs for a request:

| Three rounds | Bucket | Local blobs | Ratio |
|---|---|---|---|
| `packages`, 47 MiB | 170, 210, 231 | 169, 212, 235 | 1.00, 0.99, 0.99 |
| `long-tail`, 105 MiB, whose files all stay open | 193, 194, 181 | 186, 185, 177 | 1.03, 1.05, 1.03 |
| `long-tail` over the whole corpus; 0.67 requests to the bucket for each | 1,189, 1,240, 1,039 | 375, 352, 289 | 3.2, 3.5, 3.6 |

A working set with more files than stay open was not measured this way. By the profile above it would add about 4%, and miss the target.

## The cost of a miss

The last row is 1.2 ms for each miss of 90 kB. `perf record -g` of the three origins, by thread and by system call or function:

| Work | Share of all |
|---|---|
| Serving and tagging, as with local blobs | 30% |
| The bucket's threads: `object_store`, its HTTP client, the signature, the socket and the first BLAKE3 | 17% |
| The hop to the owner, for two misses in three: sockets 6%, HTTP/2 6%, AES 2%, a second BLAKE3 2%, copies 3% | 19% |
| Wake-ups of the control and blocking threads, and tokio. A request has 12 context switches | 13% |
| Creating, writing and evicting the cache's files, at the owner and again as a copy | 7% |
| The allocator on those threads | 4% |
| The rest of those threads; no function has 1% | 10% |

The roofline, computed: receiving 90 kB (30 µs), BLAKE3 (20 µs), a file on tmpfs (60 µs) and a signed request (30 µs) are 140 µs. The hop repeats that with AES, in two cases of three, so about 260 µs. A miss is
4.6 times that. No part is large, so nothing was changed. The hop is what makes the caches add up. Not writing the copy would save about 3%. The rest needs a fetch that stays on one thread, with a client of our own.

At 1.2 ms, the 180 misses a second of the manual's 500 TB site need less than one core, even with their larger segments.

## Large files

A cold image that exceeds all caches together is read up to 1.25 times, probably because the tags run further ahead of the edge's fill than the caches reach.
