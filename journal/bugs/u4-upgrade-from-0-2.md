# U4: administrative commands are unordered while an origin runs 0.2.0

Found by the models that added the ordering, as a limit. A `settings` request that is delayed on the network undoes a
later one.

## Cause

The order is replicated state of catalog format 3, which release 0.2.0 cannot apply.

## Why it stays open

An origin of release 0.2.0 accepts the delayed request and commits it, by itself if it leads. The others must apply that
entry as it does, or the replicas diverge. So no change to the newer release can prevent it. Refusing commands at the
newer origins would only narrow it, and would block `revoke` and `origins remove` during an upgrade. No fix was built.
It ends when the last origin is upgraded.

## The second part (fixed)

With over 100,000 lost files, an upgraded origin never became ready. It compares such lists part by part, through a route that release 0.2.0
lacks. It now asks such an origin about each part's blobs with `FindMissing`, which costs 64 passes over the catalog for each of them.

## Test

`scripts/test-regressions U4`, with the first part as an expected failure.

Closed: origins before 0.4.0 [are refused](../supported-releases.md), and only they had what remained.
