# W65: W48 remained for a listing's first download

- **Found by:** the retention tester (a model).
- **Symptom:** after a cut, `curl --etag-compare` got 304 and kept the truncated listing.
- **Cause:** only a file's tag was sent as a trailer.
- **Fix:** a listing's is too. In digest mode it stays in the head, where every release of `splitkey proxy` reads it.
- **Cost:** that download has no `Content-Length`, and [B60](b60-etag-trailer-behind-nginx.md) applies to listings.
- **Test:** `W65`, whose first case fails without the fix. `etag_follows_a_file_only_for_an_empty_tag` required the faulty
  head, and now requires the trailer.
