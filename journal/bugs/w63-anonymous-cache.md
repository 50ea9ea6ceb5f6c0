# W63: W61 remained behind a squid that does not name itself

- **Found by:** the caches tester (a model). Release 0.3.0 passes.
- **Symptom:** `wget -N` kept an old version after `curl -z --etag-compare` had filled the cache's entry.
- **Cause:** with `via off` and `forwarded_for delete`, squid's request has no proxy's field, so its entry got no date.
- **Fix:** a response that omits its date for `If-Modified-Since` has `private` and `Vary: If-Modified-Since`, so no cache has to be recognized.
  `Vary` covers `ignore-private`, and `private` a cache that adds the condition itself.
- **Twin:** squid sends its client's outdated tag with its own current date. `curl -R` then got no date, and discarded the next version.
  An equal date is now omitted only if `Host` is first or `Connection` is absent, which holds for curl and `splitkey proxy` but not for squid.
- **Cost:** a cache fetches such a file once more. This squid now has the same rest of [W60](w60-dated-and-tagged-copy.md) as one that names itself.
- **Test:** `W63`, which fails without the fix.
