# H648: each resumption of `get` is charged as a whole file

- **Found by:** an independent test (a model).
- **Symptom:** four cuts of a file of 30 MB used up a daily quota of 100 MB after 24 MB, and `get` deleted its partial file.
- **Cause:** a resumption with a manifest sends no `Range`, so the origin charges the full length again.
- **Fix:** every resumption sends `Range` ([H646](h646-rate-rule-prevents-resumption.md)). It also sends `If-Match` to a site, because with `If-Range` alone a replaced file would be granted and charged in full.
- **Cost:** none. A multipart response is still charged again ([B1381](b1381-multipart-resumption-is-charged-again.md)).
- **Test:** `scripts/test-regressions H648`.
