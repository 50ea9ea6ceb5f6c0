# H28: a region that had returned blocked publishes for a whole lease

Found by the follow-up tester (a model). After a region's pause of 10 s under a lease of 5 minutes, a publish and a
takedown hung.

## Cause

The leader slept for 1.1 leases while it held the lock of all changes.

## Fix

It keeps asking the silent groups to acknowledge the `Prepare`, and stops waiting when they have.

## Cost

None.

## Test

The case in `scripts/test-regressions H28`.
