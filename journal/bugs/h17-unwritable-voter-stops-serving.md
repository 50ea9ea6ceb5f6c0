# H17: a voter whose disk refused writes stopped serving

Found by the consensus and storage testers (models). It answered 503 for files that it had, once the leader sent it a
snapshot or the election timeout changed.

## Cause

A snapshot was applied, and answered, only after its write, and the leader sends no entries before that answer. A change
of the timeout stopped Raft and then waited for the disk.

## Fix

A snapshot takes effect in memory, and the log's writer saves it before any later entry. Snapshots and heartbeats that
name only applied entries are answered at once. Those entries are committed, so no commit depends on the answer. The
timeout changes only after the log is flushed.

The first attempt changed only the installation, and one script still failed: its voter had applied the snapshot's
entries already, and openraft then waits for the log instead.

An election had the same effect, because a new leader sends nothing more before its first entries are acknowledged. A
voter now acknowledges those after an election timeout, if others have committed them.

## Cost

None.

## Test

`consensus/test_unwritable_voter_stops_serving.py` and `consensus/test_full_voter_cannot_install_snapshot.py`.
