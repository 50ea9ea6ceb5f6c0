# B69: `curl -C - --etag-compare` got 412 for a complete and current copy

- **Found by:** the consumers tester (a model). Release 0.3.0 passes.
- **Cause:** [W6's fix](w6-cache-revalidation.md) took every request with `Range` and `If-None-Match` for a cache's.
- **Fix:** curl gets 304 if its range starts at the end of the file and it sends no date. squid and nginx send their entry's date with its tag.
- **Second fix:** the `User-Agent` no longer matters, and a date counts as the client's own if it follows `Range`; squid puts its entry's first.
  A listing's 304 waits until its length is measured. curl 8.23 exits with 33 after a 304, as with any server.
- **Cost:** none.
- **Test:** `B69`, which fails without the fix; `conditions_and_the_resume_guard_select_the_status`.
