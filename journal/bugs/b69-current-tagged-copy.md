# B69: `curl -C - --etag-compare` got 412 for a complete and current copy

- **Found by:** the consumers tester (a model). Release 0.3.0 passes.
- **Cause:** [W6's fix](w6-cache-revalidation.md) took every request with `Range` and `If-None-Match` for a cache's.
- **Fix:** curl gets 304 if its range starts at the end of the file and it sends no date. squid and nginx send their entry's date with its tag.
- **Limit:** with `-z` or another `User-Agent`, and for a listing, whose length is unknown when the conditions are evaluated, it still gets 412.
  The cases with `--user-agent` and `--listing` are expected to fail. curl 8.23 exits with 33 after the 304, as it does with release 0.3.0.
- **Cost:** none.
- **Test:** `B69`, which fails without the fix; `conditions_and_the_resume_guard_select_the_status`.
