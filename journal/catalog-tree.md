# The catalog's tree

## Problem

Every response resolves a path among 5 million, publishes must not pause responses, and earlier
generations must stay available. A read barrier waits until committed entries are applied, so the
time to apply one log entry is a pause in serving.

The chunks described here have since become [pages on disk](catalog-on-disk.md).

## Structure

| Option | Result |
|---|---|
| A copy of a flat map per generation | Not built: about 700 MB and seconds per publish |
| A library's persistent map per directory | Not built: fixed-size nodes cost kilobytes for each directory, and a pool has 250,000 small ones |
| An embedded database | Not built: it puts disk reads on the threads that serve |
| Directories of sorted, exactly sized, reference-counted chunks | Chosen: 150 lines. Comparing two generations skips shared chunks by pointer, which gives snapshots, rollback, listing and incremental repair from one function |

The state machine alone, with 5 million pool paths (20 files to a directory, 46-byte names) and then
500 generations of 100 scattered changes, on a busy machine:

| Entries per chunk | Bytes per path | kB per generation | Load of a 303 MiB snapshot |
|---|---|---|---|
| 128 (first guess) | 158 | 1,598 | 6.3 s |
| 32 (chosen) | 158 | 725 | 4.1 to 6.3 s |
| 16 | 151 | 453 | 6.6 s |

The wrong guess was that shared generations are nearly free. A changed file copies one chunk at each
level, with its names. With retention by age alone, frequent publishes would have exhausted memory,
so `max_generations` was added. 16 was not chosen because a change also copies a directory's chunk
pointers, which for a flat directory of a million files is 500 kB at 16 and 250 kB at 32.

A profile of start-up had half of its time in binary searches over input that is already sorted.
Trying the last key first cut loading from 5.4–6.3 s to 4.0 s and staging from 9.6–10.7 s to
7.9–8.8 s (CPU time, two runs each; an earlier run without it loaded in 4.1 s, so the gain in loading
is uncertain). Only updates take that shortcut. A lookup took 0.7 to 1.3 µs with warm processor
caches in all variants, and the differences were within the noise.

## Large publishes

Applying a change takes about 2 µs, so a million changes applied at commit would stop serving for 2 s.
Instead, each log entry of at most 4,096 changes is applied to the publication's private copy of
the tree, and the commit swaps a pointer. This is valid because a publish is conditional on the
generation that it was compared with. Two things follow:

- Violations of an immutable prefix are reported before any upload.
- Rollback and the removal of a directory are ordinary publishes, expanded path by path by the
  publisher. A single `Rollback` command would be shorter in the log, but unbounded to apply.

The price is that a large publish can lose repeatedly to a stream of small ones. Merging publishes
with disjoint prefixes would fix that, but needs the changes applied again at commit.

A publish without changes still makes a generation. Otherwise a delayed commit of version 2, whose
publisher had given up, could land after a confirmed republish of version 1 and undo it.
