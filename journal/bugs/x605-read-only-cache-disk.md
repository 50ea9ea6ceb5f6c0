# X605: a read-only cache disk stopped all deletions from the blob store

- **Found by:** an independent test (a model).
- **Symptom:** a file that was never cached stayed in `blobs/` after its takedown, with a healthy `status`.
- **Cause:** a removal ended at the error of the cache, and `unlinkat` gives EROFS for an absent file too.
- **Fix:** each disk is tried whatever the others return, and an absent file is no error. `status` names a disk that keeps a copy.
- **Cost:** none.
- **Test:** `scripts/test-regressions X605`.
