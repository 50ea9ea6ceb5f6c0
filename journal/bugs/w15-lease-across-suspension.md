# W15: a suspended region served a replaced file under its lease

Found by the models that designed the lease, as a limit. The consensus tester (a model) showed it by hiding a pause from
the monotonic clock.

## Cause

The lease ran on `CLOCK_MONOTONIC`, which stands still while a machine is suspended.

## Fix

Each run of the barrier also reads `CLOCK_BOOTTIME` and `CLOCK_REALTIME`, and the lease loses whatever either has gained
on the monotonic clock.

## What remains

A hypervisor can pause a guest with all of its clocks. Until its time is corrected, the guest's state and inputs equal
those of one that was not paused, so it serves for the rest of its lease. Only a message from a majority for each
request tells the two apart, and avoiding that message is the purpose of a read group. Without `read_group_lease`, no
clock is involved.

## Cost

Two more clock reads for each run. A forward step of the wall clock makes requests use majority barriers until one
succeeds.

## Test

`suspension_counts_against_the_lease`, and the case in `scripts/test-regressions W15`.
`pause_of_all_clocks_ends_the_lease` shows the remainder as an expected failure.
