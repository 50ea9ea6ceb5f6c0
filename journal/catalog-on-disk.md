# The catalog on disk

## Problem

The [tree](catalog-tree.md) was in memory, and a snapshot was all of it. 20 million paths took 4.7 GiB and 26 s to start, every
removed path stayed in memory for good (X22), and an origin that fell behind the log got everything again. The target was 100 million paths
in 4 GiB, a start in 5 s, three disk reads for a cold lookup, and 5% more CPU for popular paths.

## What is stored

| Option | Result |
|---|---|
| A row for each path, with the store's own transactions | Not built. A reader holds a state for as long as a listing takes, drafts are private copies, and 1,000 versions share most rows. All of `state/` would be rewritten around version ranges |
| The persistent tree, with its chunks as immutable pages named by hash (chosen) | `state/` kept its logic, the frozen machine kept its golden hash, and the format 7 snapshot shrank from 358 lines to a derived `Serialize` |

Equal maps must have equal pages on every origin, or a repair by hash and a catch-up find nothing to share: origins migrate at different
snapshots, and a merge inserts the smaller side into the larger. So a page begins at each key whose hash has a high enough rank, as in a prolly tree.
A radix tree has a canonical shape too, and hard bounds, but needs 4 to 5 levels for a million names. A publisher can choose names without boundaries; then
pages split at 512 entries, and only that sharing is lost. A page of at most 384 bytes is inlined, because PyPI has one directory for each file.

## The store

`experiments/catalog-store`: 700,000 pages of 2.4 kB on average, a cache of 64 MiB, a virtual disk, one run each on a busy machine.

| Per page | SQLite | redb 5.0 | fjall 3.1 |
|---|---|---|---|
| Bulk write | 25 µs, 9.2 kB | 64 µs, 9.5 kB | 16 µs, 9.7 kB |
| Commits of 2,000 | 54 µs, 20 kB | 78 µs, 12 kB | 15 µs, 13 kB |
| Size | 3.1 kB | 4.0 kB | 3.3 kB |
| First 10,000 cold reads; the next | 108 µs; 72 µs | 133 µs; 102 µs | 288 µs; 113 µs |
| Read from the kernel's cache | 10 µs | 10 µs | 57 µs |
| Opening after a crash, in all | 18 ms | 3 ms | 1,012 ms |

Speed did not decide. An origin must keep serving on a disk that refuses writes, and the process that a restart in place has replaced must keep reading.
By its documentation, redb refuses all work after one I/O error until it is reopened, and may panic on a damaged file. fjall compacts in the background and
admits one process. SQLite's write-ahead log has neither problem. It had one of its own: the first connection writes the log's index, so
on a full disk the database does not open. That index is now [on the heap](#the-logs-index).

An append-only file with offsets in the pointers would need no index and one read per page. It was not built: it is a store of our own.

## The log's index

SQLite maps the index of its write-ahead log from a file, so a disk error was SIGBUS (X613). A replaced process, perhaps of 0.5.0, reads the same database for up to an hour. Only the last option was built.

| Option | Result |
|---|---|
| A rollback journal | A commit blocks readers, and after a failed one nothing can be read until the disk takes writes |
| The `unix-excl` VFS | Admits one process, and no read-only connection |
| The index in `/dev/shm` | 0.5.0 and `sqlite3` would use another index without noticing, and that directory can be full or private too |
| A handler that remaps the page | A checkpoint would continue with a zeroed index. A handler that waits turns errors into hangs |
| A new store for each process | Copies 17 GB at 100 million paths in each restart in place |
| Each connection's four shared-memory methods use the heap (chosen) | 150 lines of FFI. The files and SQLite's file locks are unchanged |

Each process then has its own index, which takes three rules:

- The writer makes no checkpoint while another process holds the directory's lock. The database is then unchanged and the log only grows, so the other's index stays a consistent snapshot.
  It makes one when that process has exited (L942).
- It zeroes the header of a mapped index after each such commit. Deleting that file was our first idea, but a process of 0.5.0 that resumes after a failed upgrade still has it mapped.
- If the log has changed without this process, the index is built again. A count of commits that has gone back marks the store as damaged.

A review noted that the `TRUNCATE` checkpoint waits up to 2 s for readers. It delays only a save, and without the wait a busy origin would rarely empty its log, so it stays.

## Lost pages

An origin may not skip an entry that it cannot apply, since another may have applied it. So a page that every origin has lost must be kept from the log, or not be needed.

| Where it is needed | Remedy |
|---|---|
| A new command | The leader applies it to a copy first (L612) |
| An open publish in a snapshot | The draft stays incomplete. Each later batch or commit first completes it, so the effect equals that on other origins, and the leader logs an `Abandon`. Dropping the draft locally would diverge |
| An uncommitted publish in a sole origin's log | The log is applied without those batches, saved as a snapshot, and purged, so that no later member applies it differently |
| Any other logged entry | None (L770). A snapshot each minute keeps that part of the log short |

The omitted batches may have been rejected, and each rejection starts a durability epoch, which later commits name. We first assumed that the replay's epoch could only be too low, and raised it. A seeded comparison with
the true log lost a commit at seed 106: a publish that stays open is aborted later, which makes the epoch too high. Now a count that was made during the replayed log is valid unless its publish was opened again,
and the replay gives up in that case. 20,000 seeds then agreed.

A rebuilt draft was suspected of recording another epoch of the settings for a removed path. It cannot, since the settings' date exceeds every node's, even a withheld one. A unit test has that case.

## How a miss or an error is reported

| Option | Result |
|---|---|
| `Result` from every read | Touches most functions of `state/`, the frozen ones too. Each `.ok()` could turn an error into 404 or into a replicated `Rejection` |
| An empty page and a flag to check afterwards | Changes least, but fails open: one forgotten check lets an audit see no retained blob |
| Unwinding with a typed payload (chosen) | A forgotten boundary fails a task and never gives an answer. The price is that state around a read must stay consistent. A review found `list_missing` emptying its set before a walk |

A relay thread first parked on the one missing page. That takes a round trip for each level, and repeats a search of the history from its start each time.
Instead a blocking thread runs the whole selection and discards the result, so a request parks once.

Returning `&Node` would have changed no call site, with a `OnceLock` in each pointer and eviction by replacing the state. It was rejected on paper: every
slow listing would keep its own generation of the cache, and a scan would fill it with everything. Guards changed about 40 call sites.

## Collection

Reference counts were the starting design. But a copied branch has 24 children at random keys, so a publish of 100 files would update about 5,000 rows, and as
many at its expiry. Mark and sweep runs when the store has grown by half. The cache's ring already lists every pointer to a stored page, so it is the set of roots, and
nothing has to be pinned. One bit of a hash says whether the page has children, so marking reads no leaf.

## Popular paths

`large_catalog`, CPU time of one resolution with five components, three runs on a busy machine:

| | 1 thread | 4 threads that do nothing else |
|---|---|---|
| A lock and a reference count for each page | 0.84-0.86 µs | 2.8-3.1 µs |
| Taken once in a worker's turn of 100 requests | 0.98-0.99 µs | 1.25-1.56 µs |

Alternating with release 0.4.0 (`experiments/catalog-store/popular_paths.rs`, wall time), on a busier machine and with 4 million paths: 0.92-1.20 against 1.04-1.36 µs on one
thread, and 1.26-1.37 against 1.59-1.77 µs on four. The difference is 1 to 4% of a saturated worker's 12 µs for a request.

End to end (`experiments/catalog-store/popular_paths.py`), three sites of one origin got equal `small-files` sessions at the same time, on a busy machine. In µs of the origin's CPU time for a request:

| Three rounds | 1,000 requests a second | 5,000 |
|---|---|---|
| Release 0.4.0, 10 million paths | 161, 201, 199 | 130, 133, 124 |
| 0f779252, 10 million paths | 126, 152, 163 | 110, 106, 103 |
| 0f779252, only the 4,000 popular paths | 116, 141, 145 | 103, 104, 94 |

So it costs 0.76 to 0.84 of 0.4.0, thanks to the work on the request path. The large catalog itself costs 2 to 12%, which is more than the resolution alone had suggested, and was not profiled.

`arc-swap` was rejected on paper, because dropping one scans every thread's slots. A thread's cache that outlives a turn could be the last holder of a whole replaced catalog, and free it on a relay thread.

## Results

With `large_catalog` at 20 and 50 million paths, the peak memory was 3.0 and 3.1 GiB, a start with a log to apply took 2.8 and 4.8 s, and a cold lookup 3 and 4 disk reads at the 99th
percentile. [The manual](../docs/catalog-storage.md#measurements) has the figures of a real origin with 100 million. Its catalog was imported by the build before [the blob index](blob-index.md).

| Alternating on that origin | Serial reads | A batch's pages read by 8 threads, and the database's indexes preloaded |
|---|---|---|
| A start, with 57 lists of 100 changes in the log | 6.2, 7.9, 6.3 s | 3.3, 3.8, 3.0 s |
| With 57 to 117, in turn | 6.6, 8.0, 10.4 s | 3.2, 5.3, 5.0 s |
| Median of 12 such lists, a second after the start | 0.125, 0.145, 0.13 s | 0.105, 0.215, 0.145 s |

The two changes were not measured apart. The preload competes for the disk during its first seconds, which may be why the lists gained nothing.

Those starts could exceed 5 s, because the log grew to half of the snapshot file, which had 6.4 MB. A smaller fraction had been rejected because a large import would rewrite its batches more often. But that
concerns only a file with a long open publication, so any other is now replaced at 1/16. `large_site.py` with `PATHS_PER_ARCHIVE=200000` (20 million paths, 2 million files, a cache of 409 MiB) cuts the power of an ext4 file system
on a loop device, and checks the last confirmed list afterwards. The time excludes the mount, and 1 s of it is a sole origin's wait for its recovery:

| On one site, one build after the other | From the start to the first response | Median of a list of 100 changes |
|---|---|---|
| Half; a power loss after every 30 lists | 2.70, 3.05, 3.88, 4.34, 2.82 s | 0.13 to 0.15 s |
| 1/16; after every 25 | 1.77, 2.41, 2.34, 1.73, 2.36, 2.84 s | 0.11 to 0.13 s |

The slowest list took 0.28 s before and 0.26 s after, so writing the 10 MB file more often did not show. The log to apply is now at most 1 MiB for a file of up to 16 MiB. That is about 50 lists, which took 3.0 to 3.8 s at 100 million paths.

**A cold lookup** takes at most three reads only once the cache has the upper pages of the large directories. In the first 1,000, 6,000 and 42,000 lookups at 100 million paths, 86%, 94% and 99.3% did. At 20 million, the mean and the p99 were
2.1 and 4 in the first 1,000, and 1.6 and 3 in the next 5,000; the most was 6. A path here has four pages that may be cold, and a record over 8 KiB takes a further read. So four is this layout's floor for an empty cache. Three would need
larger pages, which each commit copies, or a preload of the upper ones at each start. Bytes read are no measure of this, because of read-ahead; these are waits in `io_schedule`, from `perf`. They include those of background
jobs: before the origin had become idle after its start, the p99 was 12.

With `--small-catalog-cache`, 30 and 46 faults on three origins repaired 8 pages, and gave no stale or wrong response. No client met an unreadable page in those runs, since the
workload's paths stay cached; `tests/regressions/storage/test_catalog_on_disk.py` covers that.

## What we got wrong

- Writing a snapshot after each MiB also purged the log that often, so a restarted origin would always have needed pages. Now the file is written apart from Raft's snapshots.
- A large publish left its batches in the snapshot after its commit, since the commit's entry is short. The next start staged them again.
- Checking a few root pages at a start misses a database that has lost its log. A commit counter does not.
- Repair alone is too slow for a malformed database: a scan stops at the first bad page, so it found one a second. Such a store is now replaced.
- A sole origin would have logged a command whose page it could not read, and never served again. It now applies each command to a copy first.
- The test that a removed path takes under 50 bytes of memory failed with 67, as states that are held no longer share arrays. It was replaced by tests of the cache's bound. Catalogs in format 6 pay that until their upgrade ends.

## Not done

- **Open publications** keep their batches and drafts in memory. Storing drafts needs the symlink maps in pages first.
- **A power loss** was simulated only with 20 million paths.
