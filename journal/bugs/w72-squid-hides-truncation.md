# W72: an HTTP/1.0 client behind an anonymous squid accepts a cut download (open)

- **Found by:** the validators tester (a model). Release 0.3.0 passes.
- **Symptom:** `curl --http1.0` with its own `User-Agent`, or with `--etag-compare` and no tag, exits with 0 and a prefix.
- **Cause:** with `via off` and `forwarded_for delete`, squid's request gets chunks, as Java's or a direct curl's does. squid can mark their
  end to an HTTP/1.0 client only by closing the connection.
- **Why it stays:** only `Via` states the client's version, so the same request may come from an HTTP/1.1 client. With `Content-Length`, Java
  would accept the prefix, and curl would save its tag for it ([W74](w74-proxied-first-download-keeps-tag.md)). Those need no `--http1.0`. No fix was built.
- **Test:** `W72`, expected to fail.
