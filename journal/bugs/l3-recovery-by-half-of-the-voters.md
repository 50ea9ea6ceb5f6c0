# L3: half of the voters recovered without accepting a loss

Found by the consensus tester (a model). With two or four voters, each half could run `recover --without` the other in
turn, and the second dropped the first one's publishes. If the current half booted with empty disks, the other half did
so automatically.

## Cause

The planner refused only if a strict majority of the disks was lost. Half of the voters do hold every entry that their
membership committed, but cannot know whether the other half has started an epoch without them.

## Fix

A recovery needs a strict majority of each voter set, or `--accept-data-loss`. An origin that is still copying the log
to an empty disk breaks a tie, so that a crash during growth needs no operator. Requiring the option only for
`--without` leaves the automatic path open: the intact half sees the same reports whether or not the other half was
forced to continue.

## Cost

Availability gave way to a right answer. A site of two origins needs `recover --accept-data-loss` after either loses its
disk, and its files then get new dates.

## Test

`half_of_the_voters_must_accept_a_loss`, `left_out_half_does_not_recover_automatically`, and the cases in
`scripts/test-regressions L3`.

The catalog's random fault test expected two origins to survive one lost disk unattended. With the same faults, seed and
checks, it now takes the operator's step, only if the refusal blames that one disk. It still allows no lost write.
