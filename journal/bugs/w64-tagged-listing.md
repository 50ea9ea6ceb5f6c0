# W64: W62 remained for listings

- **Found by:** the caches tester (a model).
- **Symptom:** `curl -z --etag-compare` kept an old listing.
- **Cause:** only files had that rule.
- **Fix:** listings have it too.
- **Cost:** none.
- **Test:** `W64`, which fails without the fix.
