# X9: a recovery from a log without its first sector crashed the origin

Found by the consensus tester (a model). `recover --accept-data-loss` made the origin panic with "inverted log order",
then and at every later start.

## Cause

Only the log stored the epoch. Without it, the recovery chose an epoch below the snapshot's and synced an entry in it.

## Fix

Loading raises the epoch to that of the last entry or snapshot. An entry below its predecessor counts as damage, so a
catalog that release 0.3.0 left in this state can be recovered.

## Cost

None.

## Test

`entry_below_its_predecessor_is_damage`, and the cases in `scripts/test-regressions X9`.
