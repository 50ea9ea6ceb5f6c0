# W72: an HTTP/1.0 client behind an anonymous squid accepts a cut download

- **Found by:** the validators tester (a model). Release 0.3.0 passes.
- **Symptom:** `curl --http1.0` with its own `User-Agent`, or with `--etag-compare` and no tag, exits with 0 and a prefix.
- **Cause:** with `via off` and `forwarded_for delete`, squid's request gets chunks, as Java's or a direct curl's does. squid can mark their
  end to an HTTP/1.0 client only by closing the connection.
- **Fix:** squid is recognized by its last fields: `Host`, `Cache-Control`, `Connection`. Behind it, only a request that shows a library by name, by
  Java's `Accept` or by Python's order gets chunks. An empty tag gets the length and no `ETag`; squid dropped the trailer anyway.
- **Cost:** behind such a squid, a library that sends exactly curl's fields gets the length, as from nginx. A squid that also removes `Cache-Control` is not recognized.
- **Test:** `W72`.

## Still open

`test_unrecognized_squid.py` is the expected failure for a squid that also removes `Cache-Control`.
