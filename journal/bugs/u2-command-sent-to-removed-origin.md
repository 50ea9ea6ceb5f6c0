# U2: `origins add` failed straight after `origins remove`

Found by a model that ran the script of H2 again. The command exited 1 with "a majority of the voters is unreachable"
while all origins ran.

## Cause

A command goes to the first origin that reports a leader. A removed origin does so for another election timeout, but
receives no more entries.

## Fix

An origin answers that probe only if it passes a read barrier and is a member in the resulting state.

## Cost

One read barrier for each probe.

## Test

`removed_origin_can_be_added_again_at_once`.
