# H1281: frequent `remove` commands defeat a rollback that needs over 15 s (open)

- **Found by:** the fix of [H616](h616-removals-starve-rollback.md).
- **Symptom:** with a round trip of 2 s, which stands for a very large difference, `rollback` exits with 3 beside a cleanup job.
- **Cause:** a removal waits for a claim only until that is 15 s old.
- **Why it stays:** `remove` withdraws leaked files, and any publisher credential can make claims, so the wait must be short (H420).
- **Remedy:** stop the cleanup job.
- **Test:** `scripts/test-regressions --manual H1281`, an expected failure.
