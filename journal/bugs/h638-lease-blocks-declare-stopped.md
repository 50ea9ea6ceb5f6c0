# H638: `declare-stopped` waited out a read group's lease

- **Found by:** an independent test (a model).
- **Symptom:** with a long `read_group_lease`, the command ended with an unknown outcome, and publishes failed for up to 11 minutes while advising it.
- **Cause:** the leader waits for the lease while it holds `change_lock` and a site-wide `Prepare`.
- **Fix:** a declaration that has passed its checks and queues for the lock makes that wait abort its `Prepare`. The eviction never commits early, and a later one waits a whole lease again.
- **Also:** the command failed with "the leader changed" if Raft refused one of its writes, as a busy leader does. It is now repeated, like the other changes of members.
- **Cost:** none.
- **Test:** `scripts/test-regressions H638`.
