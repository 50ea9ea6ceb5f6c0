# H17: a large removal on full disks blocked every later one

Found by the storage tester (a model). `remove` of 40,000 paths failed, and so did each later removal and takedown.

## Cause

A removal lists each path, which exceeded the log's 4 MiB of reserved space. The entry that did not fit was retried for
ever, ahead of all others.

## Fix

The reservation grows by the snapshot's size. Before a command over 16 KiB, the leader asks the voters to allocate it
plus 1 MiB, and refuses if those that cannot leave no majority. Asking only the leader's disk would refuse publishes
that two healthy followers can commit.

## What remains

On full disks, a removal whose paths are longer in total than the reservation is refused, and must be split. Settings now
leave the last MiB, as publishes do; 278 of 15 kB had used it up. Removals and other small commands still can: 125 with paths of 3.5 kB did.
No reservation ends that, because each needs durable bytes, and retention keeps a removal from freeing any.

## Cost

Disk space of one more snapshot, and one round trip for each large command. The request `ReserveLogSpace` is new; a
voter of release 0.3.0 counts as having space.

## Test

`storage/test_large_removal_on_full_disk_blocks_all_writes.py`, which now also requires the large removal to commit, and its
`--long-paths` for the refusal. `consensus/test_small_commands_exhaust_log_space.py` has the settings, and the removals as an expected failure.
