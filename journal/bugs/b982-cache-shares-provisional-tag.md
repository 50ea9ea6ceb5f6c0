# B982: a cache that ignores `private` gave the provisional tag to all its clients

- **Found by:** a test of the fix of [W74](w74-proxied-first-download-keeps-tag.md) (a model). No release has the bug.
- **Symptom:** after one run of `curl --etag-compare`, a squid with `ignore-private` gave its other clients a tag that matches nothing, also after a publish.
- **Cause:** squid revalidated its entry with that tag, and so got the whole file with a provisional tag again.
- **Fix:** such a response has `Vary: If-None-Match`, at the site and at `splitkey proxy`.
- **Cost:** that cache can store a file more than once.
- **Test:** `B982`.
