# W70: `curl -R -z --etag-compare` kept an old version behind squid

- **Found by:** the validators tester (a model). No release has the bug.
- **Symptom:** a job whose first copy came from `cp` discarded the next version on every run, and exited with 0.
- **Cause:** W63's fix omitted `Last-Modified` behind proxies too, and took the empty tag for another version's. `-R` could not correct the
  copy's late date, and squid then served the next version with an earlier one.
- **Fix:** behind a proxy, an empty tag no longer counts as outdated, as in release 0.3.0.
- **Cost:** a copy of an older version without a tag sends the same request, so [W60](w60-dated-and-tagged-copy.md) remains for it behind a proxy.
- **Limit:** a current copy beside an outdated saved tag still gets no date. Sending it would bring W60 back for ordinary jobs, which is worse.
- **Test:** `W70`, which fails without the fix.

## Still open

`test_curl_gets_no_date.py` shows the limit as an expected failure.
