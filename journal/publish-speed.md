# Speed of publishing

All figures are from `splitkey-publish-benchmark` on a busy 32-core machine, with three origins on one disk.

## Finding changes

Size and modification time miss a rebuilt file whose timestamp was restored, and hashing a whole
mirror takes hours. The hash cache is therefore also keyed by inode number and status change time,
and omits files younger than a timestamp tick.

| Comparison with the catalog | Traffic |
|---|---|
| Download the listing | Follows the catalog: hundreds of megabytes to publish 100 files. Not built |
| Send every local entry | Follows the source: about 100 MB per million files. Not built |
| One digest per directory, then the entries of those that differ | Follows the directories. Chosen |

An unchanged tree of a million files takes 2.1 to 3.4 s, against 12.7 to 13.2 s for `rsync -an`. The
scan uses all cores and rsync's does not; it was not measured on one core. A directory of 100 changed
files goes into 5 million paths in 0.40 to 0.45 s. Before the commit also waited for the origins
outside the majority, that took 0.18 to 0.33 s, under a different background load.

When the 100 files sit in the full tree, the scan dominates: 2.8 to 4.0 s for a million files. A list
of changes from rsync would avoid the scan, but would miss whatever the list omits.

## Uploads

Blobs travel in packs of up to 4,096 blobs or 64 MiB, eight at a time, and a pack is synced as a whole.

| First publish | Rate | Time relative to three parallel `cp -r` and `sync` |
|---|---|---|
| 20,000 files of 4 KiB | 3,600 to 5,400 files/s | 1.0 to 1.9 |
| 2 GB image | 186 to 278 MB/s | 1.2 to 2.3 |
| 1 GB image, in an earlier run | 131 to 139 MB/s | 2.7 to 4.1 |

Those are the figures of release 0.1.0, in which an image's steps ran in sequence: hash, upload, `fsync`, pull by the
peers, `fsync`.

## Large blobs on eight origins

Publishing 5.1 GiB to eight machines took about 300 s, against about 18 s for one copy over one link. An origin served a
blob only once it had all of it, so the first one sent 28 GB.

| Design | Result |
|---|---|
| A chain | Not built: its slowest member sets the rate of all behind it, and one connection carries at most its 4 MB send buffer per round trip. That binds before the 8 MiB HTTP/2 window does |
| A binary tree | Not built: inner nodes send two copies |
| Pull the rarest segment from any peer that has an idle window | Built, and lost: 67 s for 1 GB |
| The same, but only a segment's rendezvous owner asks the seed at once | Chosen: 12.2 s |

`experiments/publish-speed/run` runs real TCP through TUN devices that add delay and limit each origin to 100 MB/s
(eight cores cannot drive eight origins at 300). It does not limit what an origin pulls, and stores blobs on tmpfs.

The first version expected a backlog at the seed to give each origin different segments. Instead all seven took each new
segment at once, and the seed sent 6.9 copies. Probably their traffic delayed the upload's acknowledgements, so that no
backlog formed. It is today's schedule without the `is_seed` delay.

| Case (link limit 10 s) | Release 0.1.0, s | Segments, s | Most sent by one origin, GB |
|---|---|---|---|
| 1 GB, 2 ms | 70.3, 80.7, 69.6 | 12.6, 12.6, 13.1; 17.5 at a load average of 90 | 4-5, now 1.1-1.2 |
| 600 MB and 400 packages | 54.4 | 15.8, 16.2 (first version: 47.1) | 4.5, now 1.2 |
| 1 GB, every path 100 ms | | 22.3, 23.3, 24.1 | 1.3 |
| 1 GB, one origin at 10 MB/s | | 15.9 | 1.3 |
| 1 GB, one origin killed | | 12.2 | 1.1 |
| The packages, one origin paused | | 18.0 | 1.2 |

The loss at 100 ms is not explained. The guess was acknowledgements queued in the emulator, but letting them pass gave
22.5 s. On separate machines 5.1 GiB took 51 s instead of 96, and 108 s on fresh ones instead of about 300 (one run each,
before the change in the next section, and the 51 s run had warmer memory).

To let the first origin verify each segment, the publisher hashes a large file a second time for its proofs, which costs
0.3 s of CPU per GB. The hash cache holds only roots, and a blob must be reserved by name before its upload, so the first
hash cannot overlap the upload. Packs of up to 64 MiB are still stored before they are passed on, eight at a time.

## Writing segments

On ext4 the new code was at first slower than the release: 7.8 to 9.9 s for 2 GB on three origins. The tmpfs runs had hidden
it. 54% of the origins' time was spinning on the inode lock, whose holder spent 27% zeroing new pages; in these virtual
machines the first touch of a page is slow.

| 2 GB, three origins, one disk, alternating | Seconds |
|---|---|
| Release 0.1.0 | 6.1, 6.4, 5.9 |
| A mutex around the writes | 9.5, 9.6, 7.4 |
| The mutex, without early writeback | 5.8, 9.1, 8.3 |
| The mutex, after `POSIX_FADV_WILLNEED` on the hole allocates the pages in parallel (chosen) | 3.8, 3.5, 3.0 |

At a load average of 90 the last row took 4.5 to 5.6 s, and the release 6.1 to 7.5. Early writeback showed no gain by itself
on this disk. It stays because it bounds the final `fsync` on a slow one, which was not measured.

## Small blobs

An earlier profile had looked flat. With call graphs, 44% of the origins' time was in `rename`, mostly spinning on the file
system's lock for renames between directories.

| 20,000 files on each of three stores | `experiments/publish-speed/staging.py`, s | Publish, s | Publish to one origin, s |
|---|---|---|---|
| Rename from the staging directory | 2.88-3.05 | 3.85-4.19 | 1.58-1.79 |
| Link and unlink (chosen) | 1.53-1.62 | 2.95-3.48 | 1.38-1.41 |
| A temporary file in the shard | 1.39-1.56 | Not built: start-up would have to list every shard for leftovers | |

One file per blob remains the limit. Packing small blobs into larger files would need a new store format.
