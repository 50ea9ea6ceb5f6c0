# X742: a cache disk that hung stopped all deletions from the other disks

- **Found by:** a model, while fixing X605.
- **Symptom:** taken-down files stayed in `blobs/` for as long as the disk hung.
- **Cause:** each removal called `unlinkat` on it under the store's deletion lock.
- **Fix:** each cache disk deletes on a thread of its own. After 2 s without progress, removals skip it with an error until it answers.
- **Cost:** two thread switches for each deleted blob and cache disk.
- **Test:** `scripts/test-regressions X742`.
