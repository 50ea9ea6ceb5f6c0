# H603: the bucket's cache keeps `store move local` from ending (open)

- **Found by:** an independent test (a model).
- **Symptom:** a site of 180 MiB never finished its move to a disk of 320 MiB, and publishes failed for lack of space meanwhile.
- **Cause:** the move fills the cache with what it reads, and the cache yields only the space that blobs are not allowed to use.
- **Untried remedy:** read past the cache during a move, and evict cached segments for blobs.
- **Test:** `scripts/test-regressions H603`, an expected failure.
