# B641: a bucket's full cache keeps the disk warning on (open)

- **Found by:** an independent test (a model).
- **Symptom:** `status` and `SplitkeyOriginDiskLow` warn for good on a disk that the cache fills as designed, which hides a real shortage.
- **Cause:** neither counts the cache as reclaimable.
- **Untried remedy:** add the cache's size to the free space, as the edges' rule does.
- **Test:** `scripts/test-regressions B641`, an expected failure.
