# W710: through `proxy`, a renamed wget met a new redirect and left a wrong file

- **Found by:** an independent test (a model).
- **Symptom:** A URL became a redirect to the same content, and the proxy's connection to its edge then ended. `wget --user-agent=Mozilla/5.0` exited with 0 and left the prefix or, with `-O`, the prefix followed by the whole file. At the site itself it gets 412 ([W68](w68-wget-retry-meets-redirect.md)).
- **Cause:** The origin recognizes such a wget by the order and values of fields that the proxy drops. The proxy's `Splitkey-Wget` reports only a request with `If-Modified-Since` (`create_site_request` in crates/client/src/proxy/mod.rs), so a plain retry lacks `LOSES_OFFSET_AT_REDIRECT`.
- **Fix:** the proxy runs the origin's own recognition on its client's fields, and reports wget, wget2 or only wget's order. That replaces its separate test for `wget -N`.
- **Cost:** an origin of 0.5.0 takes each report for wget, which only makes it stricter.
- **Test:** `W710`.
