# W74: behind a proxy, `curl --etag-compare` keeps a cut first download

- **Found by:** the validators tester (a model). Release 0.3.0 fails too.
- **Symptom:** the first run fails. The second gets 304, exits with 0 and keeps the prefix.
- **Cause:** curl saves a tag as soon as it arrives. W48's fix sends it as a trailer, but not to a proxy or over HTTP/1.0.
- **Fix:** the head of a response to the empty tag never has the file's tag. Where no trailer can reach the client, it gets a provisional tag, which alone matches nothing and is answered like the empty one.
  That response is `private`, because a cache would match the tag. `splitkey proxy` does the same.
- **Failed attempts:** with no tag at all, `curl -z --etag-compare` behind a proxy sent the empty tag for ever, and kept an old version ([W60](w60-dated-and-tagged-copy.md)); CI showed it.
  Taking the empty tag for an outdated one brought back [W70](w70-copied-file-gets-no-date.md).
- **Cost:** behind a proxy, or over HTTP/1.0, curl downloads at every run, as it already did behind nginx ([B60](b60-etag-trailer-behind-nginx.md)).
  That reopens B67. A cache that answers from its own copy is out of the site's reach ([W48](w48-rerun-keeps-incomplete-file.md)).
- **Test:** `W74`.
