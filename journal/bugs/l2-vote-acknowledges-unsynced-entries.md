# L2: an election acknowledged entries that were not on the disk

Found by the consensus tester (a model). With both followers' disks refusing writes or slow to sync, an election made
`publish` exit 0. After the leader's disk was replaced, the old file was served.

## Cause

openraft requires votes and appends to complete in order, and takes a saved vote as proof that all earlier appends are
durable. `save_vote` keeps the vote in memory and returned at once.

## Fix

The server holds each acknowledgement until the log's writer has itself synced that entry. An entry that the origin has
applied is exempt, because it is committed already. Flushing in `save_vote` was rejected on paper: it blocks openraft's
only task, so a voter with a full disk would stop voting and serving.

The rest of the interface was read against openraft 0.10.2. A leader counts its own log only toward entries of its own
term, whose appends follow its vote. `truncate_after` and `purge` return early, but the one writer orders them before
any later append. A purge follows its snapshot's write. openraft takes the entries that it finds at its start for
durable, and the same wait now covers those.

## Cost

None without an election during a write. A follower of release 0.3.0 keeps the defect until it is upgraded.

## Test

`new_vote_acknowledges_no_unwritten_entry`. The scripts `consensus/test_election_acknowledges_unsynced_commit.py` and
`consensus/test_election_with_slow_fsync_loses_publish.py` passed too, but time their faults by sleeping, so CI does not run them.
