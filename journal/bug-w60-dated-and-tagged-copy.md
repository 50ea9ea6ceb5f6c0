# W60: `curl -z` with `--etag-compare` kept the old version

- **Found by:** the fields tester (a model).
- **Symptom:** it discarded a new version with an earlier date, and saved that version's tag.
- **Cause:** W49's fix skipped requests with `If-None-Match`.
- **Fix:** such a request gets no `Last-Modified` that precedes its `If-Modified-Since`.
- **Cost:** none.
- **Test:** `cases/w60.txt`, which fails without the fix.
