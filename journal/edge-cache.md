# The edge cache

## Problem

An edge needs a bounded, scan-resistant cache of millions of objects, whose reads never block a
network thread and whose damage never fails a client. All figures are from a shared 32-core machine
with a load average of 60 to 120, so compare only within a table.

## foyer

`experiments/edge-cache` runs foyer 0.22 (block engine, 256 MiB write queues) and this cache on tmpfs:
64 KiB objects, Zipf 0.9, a corpus of five times the disk, eight unpaced readers, three runs.

| | foyer | One file per segment |
|---|---|---|
| Misses | 54.4-55.5% | 28.8-29.3% |
| Misses between scans | 55.7-57.1% | 29.5-29.8% |
| Misses in 30,000 reads of a 64 MB set | 17,900-19,400 | 0 |
| Restart with 1 million objects, until 100 reads | 1.4-2.0 s | 5-13 ms; indexed after 1.6-1.9 s |
| CPU per 1 KiB miss (one run) | 34 µs | 275 µs |

The third row shows that foyer was not keeping its writes at this rate, so the first two rows are
not a clean comparison of policies, and tuning might close them. foyer is eight times cheaper per
small write. It lost on features: a value is returned only when whole, whereas fill must stream
blocks, and regional pooling needs a decision per evicted entry. The eviction policy itself is
`quick_cache`'s.

## Memory tier against mmap

The plan was mmap, which is 20% faster than `pread` in a microbenchmark. But a mapped page can fault
on a network thread, raise SIGBUS, or come back rotted after it was checked. A memory tier of
checked blocks has none of these, and its hits need no system call either. Its price is a copy on
each disk hit.

Disk hits, with 1 GiB of files, a 128 MiB memory tier, 8 clients and ext4
(`splitkey-load bench large-files --edge-set cache.memory_size=128MiB -- --clients 8`). Each row
adds one change; three alternating runs:

| Version | Edge GB per CPU-second |
|---|---|
| First version | 0.58 (0.52-0.62) |
| Shared read-ahead budget | 0.48 (0.45-0.51) |
| No ghost entries | 0.69 (0.65-0.75) |
| XXH3 instead of BLAKE3 for disk reads (shipped) | 0.80 (0.76-0.84) |
| Blocks mapped instead of read (`mmap.patch`) | 0.75 (0.68-0.77) |
| nginx | 1.16 (1.07-1.38) |

- With 32 clients the first version read about six bytes per byte delivered (0.20 GB per CPU-second):
  windows evicted each other, and every miss doubled them. The budget alone gave 0.32 there, and lost
  with 8 clients, because smaller windows mean more thread wake-ups.
- The guess that the budget would end the amplification was wrong. `quick_cache` admits a recently
  evicted key to the hot queue without rebalancing, so a cyclic scan shrank the cold queue to nothing.
  Without ghosts the 32-client figure is 0.54. It costs about 1.7 points of misses in the Zipf test.
- Mapping each block gained nothing over copying it.

That left disk hits slower than nginx: 0.64x (0.59-0.65) with 2 GiB of files and 4 clients. In the
profile, `pread` took 18%, wake-ups and context switches about 20%, and the checksum 3%.

## The page cache on the network thread

The memory tier is a quarter of the machine by default, so the page cache holds most of what is in RAM.
A worker now opens the segment with `RESOLVE_CACHED` and reads one block with `RWF_NOWAIT`. Both fail
instead of waiting. Every failure, a bad checksum included, goes to the blocking threads, which alone
delete files. The file format is unchanged.

Two other calls could wait for ext4's journal: the update of the access time (hence `O_NOATIME`), and the
last `close` of a deleted file (hence a lock per subdirectory, which the worker only tries). tmpfs rejects
`RWF_NOWAIT`, so the `edge-disk` workload runs in `/var/tmp`. nginx is faster on ext4 than on tmpfs:
1.21 against 1.04 GB per CPU-second in consecutive runs.

Each group is one alternating run of `edge-disk` with smaller files, on eight reserved cores of a shared
Zen 5 machine. The mappings are in `experiments/edge-threading-and-io/product-variants.patch`.

| Design | GB per CPU-second | To nginx |
|---|---|---|
| Blocking threads, 16 records per write | 0.92 (0.89-0.99) | 0.75 |
| `RWF_NOWAIT`, 15 records per write | 1.82 (1.48-1.97) | 1.36 |
| | | |
| `RWF_NOWAIT`, 16 records, block added to the memory tier | 1.60 (1.29-1.86) | 1.50 |
| The same, block discarded so that its buffer stays in the CPU's cache | 1.69 (1.57-1.81) | 1.45 |
| | | |
| `RWF_NOWAIT` into uninitialized memory, 15 records (shipped) | 1.70 (1.58-1.96) | 1.58 |
| Long-lived mappings and `mincore`, one checksum per mapping (`MMAP=30000`) | 2.24 (2.15-2.32) | 2.10 |
| The same with a checksum at each use (`RECHECK=1`) | 1.84 (1.73-1.90) | 1.68 |
| Mappings for only a third of the corpus (`MMAP=64`) | 1.43 (1.30-1.59) | 1.31 |

- mmap is the fastest and reaches the target, but only by trusting pages that the kernel may have evicted
  and read again since their check. With the check it gains 8%; the patch checks a block twice, once per
  write, so a little more is possible. It loses when mappings are not reused. A page can also be evicted
  after `mincore`, and truncation raises SIGBUS, whose handler could save the process but not the download.
  It was rejected.
- The guess that a cache-hot buffer would matter was mostly wrong. It gains 6% (16% in a run with all
  variants on one core), needs an admission policy, and reads a block again for each partial write.
- Zero-filling the buffer, which rustix's `preadv2` requires, was 4.6% of the profile, so the call goes
  through libc. The gain was within the noise of a comparison.
- What remains above a memory hit: `preadv2` 11%, XXH3 5%, `openat2` and `close` 4.5%. A cache of
  descriptors could save the last, and was not built.
- After one real miss, a response reads ahead through the blocking threads until it ends. Reads from the
  device itself were not measured.

## Cold start under many slow clients

On 30 two-core edges, packages stalled for up to 10.9 s while fill saturated the CPUs. Two changes
were made together: a busy edge skips read-ahead fills, and bulk verification yields after each block
on at most half of the threads. Locally (4 edges, 1,000 clients at random offsets of a cold 1 GB
image), the package stall did not reproduce:

| Three paired runs | Before | After |
|---|---|---|
| Regional fill, MB | 672, 891, 1,037 | 554, 671, 688 |
| Median longest stall, s | 3.80, 0.60, 0.53 | 3.24, 0.19, 0.30 |
| Maximum stall, s | 10.1, 3.5, 3.6 | 9.7, 3.3, 3.1 |

The first pair was confined to 8 busy cores. 45% of the edges' CPU time was the kernel zeroing new
pages, which scheduling cannot remove.

## Retention and eviction, as released in 0.3.0

A chunk that is on disk leaves the memory tier with its last reader, until it has been read 8 times, filled twice, or read by a client as part of a
larger segment. So the page cache holds the long tail of small files, and what an edge only passes on to peers.

Segments are appended to *packs* of up to 128 MiB and 1,024 segments. Each is charged in blocks of 4 KiB, at least two, and is evicted by punching a hole,
which the file system must support; ext4, XFS, Btrfs and tmpfs do. Writes that queue beyond a quarter of the memory tier, or 64 MiB if that is more, are dropped and counted as write errors.

Both tiers resist scans. The disk has three queues:

| Queue | Holds | Share of a full disk |
|---|---|---|
| Probation | New segments | The rest, at least 5% |
| Protected | Segments that had a hit, or were filled again after an eviction | Up to 30%, or 95% less `cache.pooled_percent` if that is more |
| Pooled | Other segments that this edge owns for its region, or that came with their tags | Up to `cache.pooled_percent`, as far as the others leave room |

So each edge holds what is popular, and a region holds one copy of the long tail.
