# H31: a recovery gave a vote to an origin that could not apply the log

Found by the models that wrote the upgrade, as a limit. The consensus tester (a model) showed it with release 0.2.0 on
an old disk.

## Cause

The leader checks an origin's catalog format before it admits it. A recovery did not.

## Fix

The coordinator compares each participant's latest format with its own directory's marker. An older one is fenced, but
gets no vote, and is admitted once it is upgraded.

## Cost

One more round trip in a recovery.

## Test

The case in `scripts/test-regressions H31`.
