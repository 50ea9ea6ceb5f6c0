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

The profiles are flat: no function of the publisher or the origins exceeds 6%. An image is slow
because its steps run in sequence: hash, upload, `fsync`, pull by the peers, `fsync`. Forwarding while
receiving and starting writeback early would overlap them. Neither was tried.
