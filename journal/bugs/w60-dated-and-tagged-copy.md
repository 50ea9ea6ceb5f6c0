# W60: `curl -z` with `--etag-compare` kept the old version

- **Found by:** the fields tester (a model).
- **Symptom:** it discarded a new version with an earlier date, and saved that version's tag.
- **Cause:** W49's fix skipped requests with `If-None-Match`.
- **Fix:** such a request gets no `Last-Modified` that precedes its `If-Modified-Since`.
- **Cost:** none.
- **Test:** `W60`, which fails without the fix.

## Limit: a cache that has an entry for the file

The cache sends the date of its entry in place of curl's, or no request. The origin therefore gets the same bytes for curl without `-R`,
which needs a response without a date, as for curl with `-R` or wget, which need the date. Omitting it for squid's current entry was tried
and caused [W63's](w63-anonymous-cache.md) twin. The case with `--cached` is expected to fail, as it does with release 0.3.0.

The remaining case gives the same wrong result against nginx 1.22.
