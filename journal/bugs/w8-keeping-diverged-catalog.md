# W8: keeping a diverged catalog recorded no loss

Found by the consensus tester (a model). After the documented steps, two diverged origins of three recovered by
themselves, `recover --accept-data-loss` exited 1, and `curl -C -` joined two versions.

## Cause

Only a forced recovery recorded a loss, and an origin forgot at a restart that it had diverged.

## Fix

An origin that learns of a history that its disk lacks marks the disk as damaged, so a recovery that depends on it waits
for the command. Earlier releases understand that mark, which a new condition would not allow. `recover
--accept-data-loss` also records a loss on any running cluster, for rollbacks that no origin can detect.

## Cost

`origins list` shows a diverged origin's disk as damaged. After a full restart in which both sides have commands in
epochs of their own, keeping either needs the command;
`catalog_from_before_a_new_bootstrap_does_not_replace_the_new_one` now expects that.

## Test

`diverged_majority_waits_until_the_loss_is_accepted`, `running_cluster_records_an_accepted_loss`, and the first case in
`scripts/test-regressions W8`.

## Missed at first

On a running cluster, a delayed or repeated request recorded the loss again, which advanced every date. It is now ordered like
other administrative requests: `running_cluster_records_an_accepted_loss_once_for_each_command`.
