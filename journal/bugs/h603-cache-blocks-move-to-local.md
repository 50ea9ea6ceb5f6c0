# H603: the cache took the space that `store move local` needed

- **Found by:** an independent test (a model).
- **Symptom:** a site of 180 MiB never arrived on a disk of 320 MiB, and publishes failed meanwhile.
- **Cause:** the cache shrank only to leave `publishing.min_free_space`, which blobs may not use.
- **Fix:** a blob that lacks space has the cache on the same file system delete that much, and stay at its new size for 10 minutes.
- **Cost:** the cache may be up to 32 MiB smaller than the disk would allow.
- **Test:** `scripts/test-regressions H603`.
