# W710: through `proxy`, a renamed wget met a new redirect and left a wrong file

- **Found by:** an independent test (a model).
- **Symptom:** A URL became a redirect to the same content, and the proxy's connection to its edge then ended. `wget --user-agent=Mozilla/5.0` exited with 0 and left the prefix or, with `-O`, the prefix followed by the whole file. At the site itself it gets 412 ([W68](w68-wget-retry-meets-redirect.md)).
- **Cause:** The origin recognizes such a wget by the order and values of fields that the proxy drops. The proxy's `Splitkey-Wget` reports only a request with `If-Modified-Since` (`create_site_request` in crates/client/src/proxy/mod.rs), so a plain retry lacks `LOSES_OFFSET_AT_REDIRECT`.
- **Test:** `W710`, an expected failure.
