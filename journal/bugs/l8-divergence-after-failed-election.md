# L8: divergence was missed after a leader that committed nothing

Found by the consensus tester (a model). A follower won an election and crashed, and the other two confirmed a publish.
After a forced recovery from that follower, both joined and deleted the file.

## Cause

Any later leader of an entry's epoch counted as proof that the entry was never committed. A still later leader may have
committed it.

## Fix

That proof no longer holds if the returning log has a later leader of the epoch, or after an accepted loss. The second
condition covers an origin that holds the entry but never heard from the leader that committed it.

## Cost

After a forced recovery, an absent origin whose last command really was uncommitted shows as diverged too.

## Test

`leader_that_committed_nothing_replaces_no_entry`. The script `consensus/test_divergence_missed_after_failed_election.py`
passed too, but it must win a race of 30 ms, so CI does not run it.
