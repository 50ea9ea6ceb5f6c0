# H1323: behind squid, a redirect that now leads to another server gives 412

- **Found by:** an independent test (a model). Release 0.5.0 fails too.
- **Symptom:** a default squid 5.7 had seen a URL's 301, from the settings or for a directory. Once that URL redirected to another server, every request through squid got 412, although none had a condition.
- **Cause:** squid revalidates the stored redirect with its `Date` in `If-Modified-Since`. `refuse_external_redirect` (crates/http/src/selection/redirect.rs) takes that for a client's outdated copy.
  A 412 does not remove squid's entry, so the next request is the same.
- **Fix:** `no-store` on redirects, as for [W1322](w1322-squid-keeps-removed-redirect.md), which has the cost.
  A squid that still holds a redirect from 0.5.0 when the target changes needs that URL purged, because a 412 replaces no entry.
- **Test:** `H1323`.
