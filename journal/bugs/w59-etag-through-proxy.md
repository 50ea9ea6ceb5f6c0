# W59: through `proxy`, `curl --etag-compare` kept a truncated file

- **Found by:** the fields tester (a model). Release 0.3.0 fails too.
- **Symptom:** after a truncated first download, later runs got 304 and exited with 0.
- **Cause:** curl saves the tag before the body has arrived ([W48](w48-rerun-keeps-incomplete-file.md)), and the proxy sent it in the head.
- **Fix:** for `If-None-Match: ""`, the proxy sends the tag as a trailer, as the site does. hyper writes a trailer only for a request with
  `TE: trailers`, which curl omits, so the proxy adds that field before hyper parses the head. A truncated update remains part of W48.
- **Cost:** that download has no `Content-Length`, and [B60](b60-etag-trailer-behind-nginx.md) applies to an intermediary that sends no `Via`.
- **Test:** `W59`, which fails without the fix.
