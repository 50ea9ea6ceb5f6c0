# Backup and restore

## Problem

There was no procedure. An rsync of a running origin copied `blobs/` before `catalog/`, so the restored catalog named blobs
that were not there and `Release` gave 503. The copy also looked like an intact disk, so nothing told the operator that
later takedowns and revocations were gone, and new content could reuse a lost version's date.

## Options

| Design | Why not |
|---|---|
| `export` to a tree, restored by `bootstrap` and `publish` | Loses history, settings, takedowns, revocations, immutable prefixes and expiry times, and each new kind of state would need code here |
| Copy an origin's files under a lock that stops garbage collection | Must run on an origin, and a first copy of 20 TB would stop collection for days |
| Restore through the log of a running cluster | A snapshot of 5 million paths far exceeds a command's 32 MiB, and the empty site would answer 404 meanwhile |
| **A snapshot after a read barrier, and a blob store** (chosen) | |

The backup reuses the snapshot format, the blob store and the download route, so it covers new state without a change.

## No pins

The origins do not know that a backup runs. If a generation expires while its blobs are being fetched, the download fails, and the
backup takes a newer snapshot and keeps what it has. Each pass has only the changes of the previous pass's duration to fetch, so
it converges whenever the backup is faster than publishing. A lease would have needed new replicated state and an expiry.

## The restored log

The restore writes a snapshot whose membership has every configured origin but only the restored one as a voter. The ordinary recovery
then starts an epoch without an operator's override, and the ordinary promotion waits until a majority has the blobs. The log has a new
random first leader, so an old disk that returns counts as diverged.

## Failures on the way

- The first version wrote the snapshot but left the log's disk condition at "empty", and recovery refused it.
- `--revoke` first stored the bare name, which revokes only an edge. The test's revoked publisher could still publish.

## A catalog in pages

In [format 7](catalog-on-disk.md) the snapshot was a stream of every page, which `backup` and `restore` held in memory: 15 GB at 100 million paths, each night.

| Option | Result |
|---|---|
| A lease on a manifest, and requests that name it | Not built: a table with an expiry on the origin, and a lease is lost on a failover |
| **One request whose body continues with the hashes that the client lacks** | Chosen. The origin holds the state as long as the request lasts, and a repeated one continues from the pages that have arrived |
| Keep the flat file, and copy unchanged pages from the old one | Not built: every run rewrites all of it |
| **The origins' page store in the backup** | Chosen. SQLite writes in place, so a run first copies a database that has a second hard link |

At first a page that the store had was not read, so a run could succeed and its restore fail ([L430](bugs/l430-backup-reuses-damaged-page.md)). Each run now reads
all pages locally. After damage, `--verify` fills a new store, because one damaged page can hide others.
A backup with content still lists every retained blob in memory, and makes one `stat` for each.

## Proof of descent

A run replaces the previous catalog, so it must know that the site has lost none of that state ([L608](bugs/l608-backup-erases-newer-blocks.md)).

| Option | Result |
|---|---|
| Compare the commits, and each field that changes without one | Failed twice: the list missed new fields, and a later value proves nothing about an earlier one |
| Only the log's history, and preserve the catalog otherwise | Safe, but a restore starts a new log. Every ordinary restore would leave a preserved catalog, its expired content and a daily warning |
| **That, and a restored catalog holds the history of the log that it came from** | Chosen. It proves descent from the restored backup and from every earlier one of that log. After two restores in a row, the first log's catalog is preserved |

The comparison of commits, settings and revocations stays, but only to refuse a run.

## The kind of a backup

| Option | Result |
|---|---|
| Infer it from an empty `blobs/` | Failed: [L602](bugs/l602-backup-kind-is-inferred.md) |
| A marker file | Does not change atomically with the catalog, or follow a preserved one |
| One kind for a directory's life | Refuses a change to full backups that release 0.5.0 allowed |
| A byte after the log history | The first plan, on the wrong guess that 0.5.0 ignores trailing bytes |
| **A tag in the catalog file, omitted before format 8 where the inference is right** | Chosen. Release 0.5.0 still restores a backup from the middle of an upgrade |

## Random histories

`tests/regressions/backup/test_random_backups.py` mixes both kinds of backup with takedowns, moves, restores and faults of the bucket, and restores each backup on a spare origin.
Its first check excused every loss in a catalog-only backup: an export that misses a file fails only after a minute, and the test then found that the backup's life of 20 s had ended.
So it passed on release 0.5.0 although it met [L743](bugs/l743-takedown-spoils-earlier-backups.md), and eleven seeds without a failure said nothing about that kind. It now asks before the export.
The random sequence depends on timing, such as whether a move has ended, so two fixed ones also run: a restore that loses the newest backup's block, and a takedown in a pack. Release 0.5.0 fails each.
With both changes, four seeds of 40 or 70 steps, with one or three origins, passed.
The first version rarely returned to the bucket after restoring a full backup, so that one seed had no catalog-only backup at all.
