# L6: one read error at start discarded an intact catalog

Found by the storage tester (a model). After one `EIO` on the snapshot, a sole origin unlinked it and emptied its log.

## Cause

Loading took every error for damage and replaced the files at once. A read error past the log's durable length counted
as a torn write.

## Fix

A read that the operating system fails is tried five times, a second apart, and never counts as a torn write. Rejected
files are replaced only at the log's first change, which takes a leader or a permitted recovery. Until then a restart
reads them again. Retrying for ever was rejected on paper: an origin with a bad sector would never rejoin.

## Cost

A start with an unreadable file takes 4 s longer for each.

## Test

`rejected_files_stay_until_the_log_changes`, and the case in `scripts/test-regressions L6`.

## Missed at first

A change of the election timeout, an announcement and a leader's `ReserveLogSpace` reached the log's writer without changing the
log, and so replaced the files. They no longer do: `restart_of_raft_replaces_no_rejected_file`. A fence still does, because it must
store its epoch, and it follows only a plan with an intact majority or an operator's consent.
