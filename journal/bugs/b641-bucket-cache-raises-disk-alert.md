# B641: a bucket's full cache keeps the disk warning on

- **Found by:** an independent test (a model).
- **Symptom:** `status` and `SplitkeyOriginDiskLow` warn for good on a disk that the cache fills as designed, which hides a real shortage.
- **Cause:** neither counts the cache as reclaimable.
- **Fix:** the part of the cache that is on the same file system counts as free, in `status` and, through `splitkey_disk_reclaimable_bytes`, in the alert. The existing `cache_used_bytes` would have hidden a full catalog disk beside separate cache disks.
- **Cost:** two series for each origin.
- **Test:** `scripts/test-regressions B641` and `packaging/alerts.test.yml`.
