# B605: another publish discards a failed one's uploads

- **Found by:** an independent test (a model).
- **Symptom:** after any commit with the same credential and prefix, the next audit deletes what a failed publish had uploaded, so its rerun sends everything again.
- **Cause:** `state/publication.rs` takes that commit for the rerun.
- **Fix:** from catalog format 8, a publication is the retry only if it reserves half of an even sample of 64 of the abandoned one's blobs. Another failed one replaces it only if it is at least as large.
- **Cost:** one pass over a commit's blobs while its prefix has an abandoned publication. Uploads that no retry uses stay until `publication_timeout`, or until space is short.
- **Test:** `scripts/test-regressions B605`.
