# H1491: `get` gives up when a redirect's signed URL has expired

- **Found by:** a tester of fixes (a model). No release has it.
- **Symptom:** a server redirected to a signed URL, the download was cut, and the URL had expired. `get --output FILE` exited with 7, where 0.5.0 asked the first URL again and finished. One 502 did the same.
- **Cause:** the fix of [H646](h646-rate-rule-prevents-resumption.md) reports a 403 or 5xx at a resumption as that status, and `client/src/download.rs` started again only for a changed version.
- **Fix:** it starts again for either, if the output allows that. A refusal that lasts also answers the new request, so the exit code is still 7.
- **Cost:** one more request before such an exit.
- **Test:** `scripts/test-regressions H1491`.
