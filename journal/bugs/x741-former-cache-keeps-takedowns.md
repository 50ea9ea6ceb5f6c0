# X741: no takedown reached the cache that `store.cache_disks` had replaced

- **Found by:** an independent test (a model), by reading the code.
- **Symptom:** the content stayed in `cache/`.
- **Cause:** the origin no longer opened that directory.
- **Fix:** it opens it with a size of 0, which empties it.
- **Cost:** none.
- **Test:** `scripts/test-regressions X741`.
