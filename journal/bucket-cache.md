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
been answered for 2 s, whatever the cause; a count of errors would miss a hang, and a cancelled request. Probes of the marker then decide. While it fails,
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

At three origins, the 7% of the requests that spilled to a second origin were its first reads of those files. With each cache a tenth of the corpus, nearly even popularity and a raised `bucket_read_rate`,
most requests miss: 1,245, 1,046 and 1,611 µs against 233, 249 and 260. So a miss costs over 1 ms of CPU, which was not profiled and is the next thing to trace. One run with the default rate had not finished when its time ran out.
A cached working set within a corpus ten times the cache was not measured, since the generator requests every file.

A cold image that exceeds all caches together is read up to 1.25 times, probably because the tags run further ahead of the edge's fill than the caches reach.
