# H212: a leader that nobody could connect to blocked all publishes

Found while testing one-way partitions. With the packets from the leader's link port dropped, no publish ended in 40 s.

## Cause

The leader's own connections worked, so it kept its quorum. But no origin could pass it a proposal.

## Fix

Every origin probes each voter once a second. A leader that has had no probe for 3 s hands over.

## Cost

None. A leader that only some origins cannot reach still stays.

## Test

`scripts/test-regressions H212`. Its cases with a frozen disk or a faulty follower passed before the fix too.
