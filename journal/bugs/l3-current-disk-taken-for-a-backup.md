# L3: the only disk with a publish joined and deleted it

Found by the consensus tester (a model). An origin that had recovered alone booted once without its volume, and the
others recovered. With the volume back, it joined without an alarm, and its audit deleted the only copy of a confirmed
file.

## Cause

A disk counted as a backup with an uncommitted last entry whenever its origin had taken part in the recovery, even if
that entry belonged to an epoch that the recovery never saw.

## Fix

The exemption holds only if the cluster's log has the entry's epoch. The origin now shows as diverged and keeps its
files. A majority that was left out of a forced recovery and has never met its result still recovers by itself while
that disk is missing: nothing that it can reach records the event.

## Cost

None.

## Test

`disk_with_an_epoch_that_the_cluster_lacks_keeps_its_writes`.

## Still open

A sole origin's disk, or a majority's, that is rolled back to a time after their last start loses confirmed publishes, and edges serve the earlier files. A majority that a forced recovery left out resumes by itself. Nothing that those origins can read records the loss. Untried: edges record the generation every few seconds. `test_rolled_back_disk_loses_publish.py` is an expected failure.
