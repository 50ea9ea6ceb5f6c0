# Packs for small blobs at the origin

## Problem

At commit 8e5b3ee, publishing 400,000 files (3.1 GB) cost each origin 87 CPU-seconds, 58% of them in file metadata, and 25,600 `fsync` calls.
Inodes took 2.6 GB of memory for three origins. A cold request took 1.58 disk reads, and serving wrote 0.36 bytes per delivered byte, because
blocking reads did not use `O_NOATIME`.

## Options

Only the last was built. The others were rejected on paper.

| Option | Objection |
|---|---|
| Append-only packs with tombstones and compaction | Blobs move, so readers race with compaction, also those of the process that a restart in place replaces. A takedown must rewrite a pack |
| Immutable packs, rewritten on each deletion | A mirror replaces a few packages of every pack each day, so collection would rewrite most of the store |
| An embedded key-value store | Old pages keep taken-down content, and two processes cannot share it |
| A pack for every batch | A publish of three files would make a pack, and every start reads every table |
| **Immutable packs of 32 or more blobs, aligned to 4 KiB, with holes punched in place** | Chosen. It saves no space against files, and a pack's table stays until its last blob goes |

Blobs never move, so there is no compaction, no migration of existing files, and no lock on the read path but the index shard's.

## What must hold

- **No entry names erased content.** If the hole reached the disk and the cleared entry did not, the origin would count zeros as a durable copy
  in a later publish. So the table is synced before the hole is made, once per pack and audit. A pack with unused entries is swept again after each start.
- **A damaged entry harms no neighbour.** Each has a checksum, since a wrong offset would otherwise make collection erase another blob.
- **A repair outlives a restart.** The replaced entry is cleared before the commit returns.
- **A replaced process adds or changes no pack.** Its successor reads the tables only once, so a takedown would miss a new one.
- **A failed read deletes nothing.** A pack whose table is unreadable leaves the index, and its file stays for the next start.
- **A first upgraded origin can go back.** The first version wrote packs at once, which a review found. They now wait for the third catalog format.

## Results

`splitkey-load bench-deployed large-corpus --scale 0.12 --unpinned` (60,000 files, three origins, a shared Zen 5 machine, one run):

| | Files | Packs |
|---|---|---|
| Publish, seconds | 10.3 | 2.96 |
| Origin CPU-seconds | 37.9 | 10.0 |

Disk reads per cold request fell from 1.66 to 1.05, but that is the gain of [pushes](push.md): this run left inodes cached.
With inodes dropped too, 200,000 files took 0.997 reads per request on an idle Zen 3 machine.

## A pack whose table stays unreadable

Such a pack is kept, because the error may be transient and it may hold a last copy. But nothing knew its content, so a takedown never reached it.
Deleting it at any takedown would bring the loss of data back. An audit now deletes it when the origin has another copy of every retained and reserved blob,
by a state that was read after the pack failed. While a blob is lost on all origins, the pack stays and each audit logs its name.
