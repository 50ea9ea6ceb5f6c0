# H10: a recovery waited for a removed origin

Found by the consensus tester (a model). An origin started between a removal and the editing of its file. When the
others later crashed, the site answered 503 until an operator acted.

## Cause

A process reported its configured origins except those whose removal it had seen, and this one had seen none.

## Fix

Once a process has joined the cluster, it reports only configured origins that are members. The list guards against an
old disk, and an origin whose disk is old has restarted and read its file again.

## Cost

None.

## Test

`recovery_does_not_wait_for_an_origin_removed_before_a_restart`, and the cases in `scripts/test-regressions H10`.
