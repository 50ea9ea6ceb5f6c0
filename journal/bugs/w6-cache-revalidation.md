# W6: a 304 let a cache join two versions

- **Found by** the clients tester (a model). Behind squid, `wget -c`, `curl -C -` and aria2 exited 0 with a mixed file.
- **Cause.** squid revalidates with its client's `Range` and its own `If-None-Match`. The 304 came before the resume guard, and had no `Digest` for aria2.
- **Fix.** The guard comes first, for files and listings, if the request has a proxy's field or `If-None-Match`. Every 200 and 206 has `Digest`, and so
  has a 304 for aria2.
- **Not guarded on purpose.** A browser (`Sec-Fetch-Mode`) revalidates ranges of its own copy, and `wget -N -c` sends its own date. Without a proxy's field both keep their 304.
- **Cost.** Other private caches get 412 where they got 304.
- **Limit.** nginx's `proxy_cache` removes `Range`, so the origin gets the bytes of a fresh request. wget skips the start of any 200, so omitting
  `Accept-Ranges` cannot help either. Only refusing all downloads through nginx would.
- **Tests.** `scripts/test-regressions W6`; `conditions_and_the_resume_guard_select_the_status`.
- **Twin,** seen by the packages tester (a model). `proxy` dropped `Via` and `Sec-Fetch-Mode`, and now forwards them.

The remaining case gives the same wrong result against nginx 1.22.
