# H45: removals were refused on full XFS disks after a restart

- **Found by:** the ledger tester (a model).
- **Symptom:** `remove` of 1,000 paths failed although the log had the space.
- **Cause:** a new process did not know the allocation, and a full XFS refuses `fallocate` even for an allocated range.
- **Fix:** it reads the allocated length from the file's block count.
- **Cost:** none.
- **Test:** `H45`.
