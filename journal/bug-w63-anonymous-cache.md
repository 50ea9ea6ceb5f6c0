# W63: W61 remains behind a squid that does not name itself (open)

- **Found by:** the caches tester (a model). Release 0.3.0 passes.
- **Symptom:** `wget -N` keeps an old version after `curl -z --etag-compare` has filled the cache's entry.
- **Cause:** with `via off` and `forwarded_for delete`, squid's request has no proxy's field, so its entry gets no date.
- **Why it stays:** undoing W60's fix would leave that curl with the old version at every run, without any proxy, which is worse.
- **Test:** `cases/w63.txt`, expected to fail.
