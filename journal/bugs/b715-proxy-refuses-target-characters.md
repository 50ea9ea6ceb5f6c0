# B715: `proxy` and port 80 answer 400 for URLs that the site serves

- **Found by:** an independent test (a model).
- **Symptom:** curl got 400 from the proxy and from an edge's port 80 for a backtick, `<` or `>` in a path, and for `?version="ETAG"` with its quotation marks. The site serves all of these.
- **Cause:** Both use hyper, whose `Uri` refuses these characters (crates/client/src/proxy, crates/edge/src/redirect.rs). The origin uses only httparse. hyper also removes a raw `#` and what follows, so the proxy serves `/a` for `/a#b`, which the site answers with 404.
- **Fix:** both percent-encode these characters and `#` in the request line before hyper reads it (`escape_request_line`). The site decodes them again.
- **Cost:** one scan of each request line.
- **Test:** `B715`.
