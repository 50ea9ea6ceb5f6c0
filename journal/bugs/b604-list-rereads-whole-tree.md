# B604: after one failed run, a list reads every byte of the archive

- **Found by:** an independent test (a model).
- **Symptom:** A publish read 256 MiB of a tree of 128 MiB, of which a full publish read nothing.
- **Cause:** The fix of W512 listed every file, and a list has no hash cache.
- **Fix:** A list of several runs leads to the ordinary comparison, with the cache. The tracking of inodes across runs is gone.
- **Cost:** None.
- **Test:** `scripts/test-regressions B604`, on ext4, because tmpfs has no cache (W609).
