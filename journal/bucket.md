# Blobs in a bucket

## Problem

Every origin stored every file, so a site was limited to one file system. A mirror of 100 TB needed 900 TB, and an empty origin would have
copied for 18 days to get 500 TB. Placing each blob on R of N origins was rejected on paper: eight origins give 2.7 disks at R = 3, and it multiplies
the [counting of copies](copy-counting.md). [The cache](bucket-cache.md) has its own entry.

## Objects

| Question | Rejected | Chosen |
|---|---|---|
| The key | The blob's hash: a delayed DELETE destroys content that was published again, and the catalog would need no index | A random nonce for each attempt, recorded in the catalog |
| Where the proofs are | After the content, as on disk: a cold segment needs two or three requests | Before each segment, in slots of a fixed size: one request |
| Large files | Multipart uploads: an interrupted one is invisible to a listing and still billed, parts have at least 5 MiB while stripes interleave segments of 2 MiB, and there are at most 10,000 | Keys of 8 MiB, each with the segments of one stripe. No stripe waits for another, and publishers of release 0.4.0 work unchanged |
| The way there | Store on the origin's disk, then copy: one code path with the move, but a file must fit on a small disk, and is written and synced first | Through memory, at most 1 GiB for each origin |
| Small files | An object each: 28.9 s for 20,000 files of 4 KiB, as `rclone` shows | Packs: 0.8 s |

## Collection

The catalog has `blob -> (object, offset)` and `object -> members`. An object is retired when no location points to it, so no command can delete one
that a location still names. Only `ReleaseBlobs` removes locations, and it is conditional:

| Race | What closes it |
|---|---|
| A publish reserves a blob after the collector has marked | Each round starts an epoch. `Stage` and `RecordObjects` stamp the object with the current one, and a release skips stamped objects |
| A lifted takedown retains a blob with no `Stage` | A release names the takedown version that it saw |
| An upload is recorded after its objects were deleted as orphans | Its epoch is in its key. The log closes an epoch before its prefix is listed, and refuses later records. Origins report their running uploads only so that these need no retry |
| A repeated record brings a deleted object back | An object is forgotten only once its epoch is closed |
| A commit counted local copies, and the move has ended since | Starting a move raises the durability epoch of every open publication |
| A reader has the location of a rewritten pack | After a 404 it takes a barrier and looks again |
| Another history needs the object | Keys have the cluster's ID and epoch. Deletion stops when either changes, and a marker object fences the replaced cluster |

No clock decides safety. `store.deletion_delay` uses one, because without it the rewriting of packs would break a backup of the catalog within minutes,
even for files that never changed.

A round examines only the objects that [the index of retained blobs](blob-index.md) points to, and a slice of the others.

The scrub reads only 256 KiB/s by default ([L730](bugs/l730-scrub-compares-only-sizes.md)). Reading at the local default of 16 MiB/s would be 1.4 TB of billed traffic a day, and a pass over 500 TB would take a year.

## What a review of the design found

| Finding | Outcome |
|---|---|
| `Retire(object)` could apply although the copy of a pack's live members had been rejected | Replaced by the release of single blobs, and the count of locations |
| An object that was recorded after the mark had no stamp | `RecordObjects` stamps |
| After a forced recovery, epoch numbers recur, and the sweep would delete a pack that holds the only copy | The cluster epoch is in the key, and only the current one is swept |
| A move trusted an acknowledgement, and then deleted every other copy | Moves and rewrites ask for each object's size before they record it |
| A takedown with a silent origin dropped the other members of its pack | They are all copied then |
| An origin can pin a blob after it has answered the collector, from an older state | Accepted, as for local disks: it needs a retention of seconds, and cuts one response |

Two more were found while writing it. A marker named by the cluster's ID let two origins with different buckets both pass the check, since each could
write it; the name is now random. And `backup` took every blob for lost during an outage of the bucket, because no origin had it on disk.

## Against S3's documentation

Checked against the error list, `DeleteObjects` and `ListObjectsV2`, and the source of `object_store` 0.14.3. No request has gone to Amazon's service.

| Subject | Finding |
|---|---|
| `DeleteObjects` reports an absent key as deleted | We took 404 for success ([B360](bugs/b360-delete-answered-with-404.md)) |
| It takes 1,000 keys, needs `Content-MD5`, and has errors within status 200 | The library handles these. It panics if an error names a key that was not sent |
| `NoSuchBucket` is 404, like `NoSuchKey` | Damage is recorded only after the marker has been read |
| A listing has at most 1,000 keys in a page, and a continuation token | The library follows the token. One test has 1,100 keys |
| Multipart uploads | Not used: the largest PUT has 8 MiB |
| A key has at most 1,024 bytes | A fuzz target asserts it for every URL that parses |
