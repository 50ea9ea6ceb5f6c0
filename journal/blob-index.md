# The index of retained blobs

## Problem

With [the catalog on disk](catalog-on-disk.md), five jobs still read every path: the audit (twice), the scrub (64 times in a pass), the bucket's collection, the
set of published blobs, and the search for missing ones after each expiry. One pass took 46 s at 50 million paths. The audit held 16 bytes for each path, and the
set of published blobs 9 to 18 for each blob, for good. A mistake in a replacement deletes retained content.

## What is counted

| Option | Result |
|---|---|
| Counts in the replicated state | Not built: a commit of a million files cannot make a million random insertions, and a wrong count would be on every origin |
| Each blob's last generation | Not built: a removal cannot tell whether another path has the blob |
| A count of the paths in every version | Not built: each commit would add a whole archive |
| **The current tree's files, and each earlier version's files that the next one lacks** | Chosen. A commit or an expiry changes about as many counts as it has changes |

An update is `count(new) - count(old)` for *any* two states. It compares trees and uses no generation order, so a snapshot, a recovery, the migration and a caller
with an older state need no case of their own. It relies on an archive's last version being part of the current tree. A review suggested counting that
difference too, which would compare every archive after each commit; the seeded test checks the assumption against a scan instead.

It also follows from `append_generation`. Every change, the naming of an archive included, is within its publication's prefix. The commit extracts anew each archive within that prefix and the prefix's owner, and every enclosing
archive if one has begun or ended. No other archive has a changed path. An expiry never takes the last version's content, and a last version without content counts all files of the previous one.

## Where it is stored

| Option | Result |
|---|---|
| A SQL table, as planned | Not built: SQLite has no checksums, so a damaged page can read as "no such row", which here means "delete" |
| Rows of hash ranges, with a checksum for each | Not built: it is a second Merkle tree |
| **A `PagedMap` in a store of its own, and the unmerged deltas in memory** | Chosen. Each answer is verified from the root, an unreadable page unwinds, and a set for one state is an O(1) clone that needs no lock |

We had rejected a paged map because a batch of random keys rewrites most leaves. A B-tree does the same, with larger pages. What helps is merging rarely: a
checkpoint pauses 20 times as long as it took, so a busy site merges larger batches. Until then the deltas answer, which is also how an origin with a full disk
still deletes garbage. An update of more than 4 million blobs is merged directly, one range of hashes for each pass over the difference. Sorted runs in a file would
need one pass, and a checksummed format of their own.

A checkpoint names the trees and the counts by their hashes. So it cannot be stale: whichever one is found is true of its own trees, and the start continues from those.

## What the jobs examine

The audit and the bucket's round keep their protocols. They decide by the set of their own barrier's state; only the choice of candidates is new, and that affects no safety.

| Source of candidates | Finds |
|---|---|
| Blobs whose count fell, or whose publication ended | Garbage, in the next round. One that is pinned or held is queued again |
| The next 131,072 stored blobs, retained blobs or members of objects; an audit takes [more such slices](bugs/l731-audit-misses-vanished-files.md) while it has time | Files that no release names, and vanished ones |
| One full pass after a start, a move, a shortage of space or more than a million releases | What the queue, which is only in memory, has lost |

The cost is that a vanished file which nobody requests is noticed later: after 13 hours at 10 million files instead of 10 minutes.

The review found that a hint is lost when an upload ends after its publication, or when a publication begins and ends between two updates. The cursor and the pass on a shortage cover both.

## Results

At 100 million paths and 10 million blobs, the index takes 46 bytes for each blob, and a rebuild took 588 s on a busy machine. That is about four passes, so sorted runs are the next step: with
100 million distinct blobs it would be over 30. The origin served throughout. A start with a checkpoint was ready with its first response.

A leader's first round of collection took 375 CPU-seconds there, and each later one 4 to 6. Both are about 35 µs for each member, which is looked up at random in the locations and in the index.
A takedown's objects wait for that first round. Joining the two maps in key order should take a few µs for each member, and is not built. The old round was not measured at this size.

That round takes one blocking thread and no lock that a request needs, but the locations filled the catalog's cache. An object's count of locations already says whether all its members are in it, so the round now
looks up only those of other objects. With 2 million files, a cache of 409 MiB and 650 requests a second for 3,000 paths, one run each:

| A leader's first round | CPU time | Pages read from the catalog | The cache, which had 193 MiB | p99 of requests in each 10 s; without a round |
|---|---|---|---|---|
| Each member's location | 55 s | 75,000 | Full | 0.9 to 1.3 ms; 0.7 to 1.2 |
| Only those of partly used objects | 38 s | None besides the scrub's | 263 MiB | 0.6 to 1.1 ms; 0.9 to 1.1 |

No request failed in either. The remainder should be the random lookups in the index; it was not profiled.

The rebuild first filled the catalog's cache with whatever it had read, which a test of the start noticed. Scans now keep no page.

## Still proportional to the site

- A start lists the local store once, with 16 bytes for each blob, and the table of packed blobs is in memory.
- The lift of a takedown, a takedown in a bucket, a pass of `store move`, and a backup with content each read everything once.
- The scrubs read everything by design, at `scrub_rate`.
