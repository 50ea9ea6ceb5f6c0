# W74: behind a proxy, `curl --etag-compare` keeps a cut first download

- **Found by:** the validators tester (a model). Release 0.3.0 fails too.
- **Symptom:** the first run fails. The second gets 304, exits with 0 and keeps the prefix.
- **Cause:** curl saves a tag as soon as it arrives. W48's fix sends it as a trailer, but not to a proxy or over HTTP/1.0.
- **Fix:** the head of a response to the empty tag never has `ETag`. Where no trailer can reach the client, it gets no tag. `splitkey proxy` does the same.
- **Cost:** behind a proxy, or over HTTP/1.0, curl downloads at every run, as it already did behind nginx ([B60](b60-etag-trailer-behind-nginx.md)).
  A cache stores that response without a tag, and revalidates it by its date. A cache that answers from its own copy is out of the site's reach ([W48](w48-rerun-keeps-incomplete-file.md)).
- **Test:** `W74`.
