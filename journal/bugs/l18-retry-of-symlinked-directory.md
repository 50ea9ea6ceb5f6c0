# L18: A retry scanned a symlink's earlier target

- **Found by:** the mirrors tester (a model).
- **Symptom:** a slow `publish current` lost a race, and then reverted the winner.
- **Cause:** the directory was resolved once for all attempts, as were those of `--symlink-to`. With `--checksum`, a retry also
  used the hashes of the first attempt.
- **Fix:** each attempt resolves and hashes afresh.
- **Cost:** with `--checksum`, a retry reads every file again.
- **Test:** `publishing/test_publish_retry_uses_stale_symlink_target.py`.
