# H560: pipelined requests hung with a very small catalog cache

- **Found by:** an independent test (a model), while it read 6,000 paths back after crashes. Release 0.4.0 has no such cache.
- **Cause:** a prefetch reads the pages of up to 32 pipelined requests, and holds them only for the next attempt. If the first request then waited for its blob's lookup, its response was created again,
  and the later requests' pages had evicted its own. The cycle repeated until the client left, because each attempt reset the count that limits prefetches.
- **Extent:** with 60,000 paths and 4,000 requests in deep pipelines, 69 pipelines timed out at 64 KiB, 10 at 256 KiB, and none at 1, 4 or 16 MiB. The default is 2 GiB.
- **Fix:** a prefetch keeps the completed lookups, so the next attempt has both the pages and the blob. The same reads then took 2.2 and 1.3 s, without a failure.
- **Wrong guess:** prefetching only the first request again, and counting these attempts, turned the hang into 503s. Even one request's pages could leave the cache during a lookup.
- **Test:** `scripts/test-regressions H560`.
