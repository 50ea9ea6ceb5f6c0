# H622: an origin that needed an unreadable page and fell behind the log never caught up

- **Found by:** an independent test (a model).
- **Symptom:** 503 for every request until a restart.
- **Cause:** the leader's snapshot waited behind the entry that could not be applied, and a copy of a peer's state was refused because the log lacked its last entry.
- **Fix:** the copy may be beyond the log, which is then emptied as for a snapshot. Its history must contain the applied entries, and either the whole log or its epoch, so that no diverged log is discarded.
- **Same mistake:** openraft queues 1,024 commands for the state machine, and then handles no vote or entry. The queue is now unbounded; a command is a range of indexes.
- **Test:** `H622`, and `origin_that_cannot_apply_many_entries_still_stores_them`.
