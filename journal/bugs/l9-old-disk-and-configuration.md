# L9: an origin with an old disk and an old configuration served old content

Found by the models that designed the recovery, as a limit. The consensus tester (a model) showed that it happens even
while the added origins run intact.

## Cause

The origin knew of no other, recovered alone at once, and then counted as a running quorum for the others.

## Fix

A voter announces itself to a restarted member whose log lacks its admission and whose configuration lacks its name.
That ends the member's incarnation and makes its recovery wait for the voter. It then joins, or shows as diverged if it
has committed commands alone. After a start, an origin waits two election timeouts for announcements before it
coordinates a recovery. A restart in place does not wait.

## What remains

While no added voter can reach it, the origin serves the old content. Its disk, its configuration and every message that
it receives are then those of a site of one origin after a crash, which must resume by itself. No rule can refuse in one
case and serve in the other. A longer wait would only trade that site's downtime for a smaller window.

## Later finds

The recovery tester (a model) got old responses while one added voter ran and the other was paused. A voter polled all
members in one round, so a silent one delayed the announcement by as long as the restarted origin waits. Each member is now
polled independently.

An origin that has committed alone does get the intact majority marked as damaged. That is right: clients have seen its history, so
the majority must record the loss with `recover --accept-data-loss`. It keeps all of its own publishes.

## Cost

A cluster whose origins have all stopped resumes up to 1 s later. The request `AwaitOrigin` is new, and release 0.3.0
ignores it by closing the connection.

## Test

`old_disk_and_configuration_wait_for_running_origins`, `added_origins_stop_one_that_has_recovered_alone` and
`leader_stops_an_origin_that_has_recovered_behind_a_partition`. `scripts/test-regressions L9` shows that an edge with a record refuses
such an origin.

## Closed at the edges

The argument above holds for the origin, but an edge knows more: it has seen the membership with the added origins. It now stores that entry's log ID, and the lone origin refuses it
([cluster identity](../cluster-identity.md)). The case `--alone` passes. An edge that never saw the addition, or has lost its disk, has only the origin's knowledge, and the argument then applies to it too.

## Closed for commands that have seen the growth

While the added origins were down, the old one confirmed publishes, which are lost when it joins them. A command already stated its record's log position, but never advanced it, and origins checked only the epoch.
Now the survey advances it to the newest membership, and origins check it after their barrier, as for an edge.

A review (a model) found that a command could take the position of the lone recovery, which disappears without a new epoch when that origin rejoins. The intact site would then refuse it for good.
So the record takes only the position of a membership with several origins.

It costs one write of the record after each restart or change of members, and an origin that is behind a recovery answers 503 until it has caught up. The test is `test_old_sole_origin_confirms_publish.py`.

## Still open

A command that has not run since the growth, or cannot write its record, has only the origin's knowledge, so the argument above applies. The case `--without-record` is an expected failure.
