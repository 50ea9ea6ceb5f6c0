# W74: behind a proxy, `curl --etag-compare` keeps a cut first download (a limit)

- **Found by:** the validators tester (a model). Release 0.3.0 fails too.
- **Symptom:** the first run fails. The second gets 304, exits with 0 and keeps the prefix.
- **Cause:** curl saves a tag as soon as it arrives. W48's fix sends it as a trailer, but not to a proxy or over HTTP/1.0.
- **Why it stays:** HTTP/1.0 has no trailers, and a proxy may drop them. [B60](b60-etag-trailer-behind-nginx.md) and
  [W72](w72-squid-hides-truncation.md) show what a trailer does where a proxy is not recognized: curl never gets a tag, and an HTTP/1.0
  client accepts a cut in its first run. No fix was built.
- **Test:** `W74`, expected to fail.

The remaining case gives the same wrong result against nginx 1.22.
