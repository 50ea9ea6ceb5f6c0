# L617: `publish s3:// --delete` removes the files after a short first page

- **Found by:** an independent test (a model).
- **Symptom:** With pages of 900 keys, a truncated page without a token, or an error document with status 200, ends both listings at the same key.
- **Cause:** The library takes either reply for the last page. The fix of L545 asked for pages of 1,000 and 999 keys, which such a store caps alike.
- **Fix:** The bucket client checks each reply (`crates/bucket/src/listing.rs`), and the two page lengths are gone. A second listing with pages one shorter than the first had received also passed the case, but needed the store to honour `max-keys`.
- **Cost:** Each page is parsed twice.
- **Test:** `scripts/test-regressions L617 L545`.
