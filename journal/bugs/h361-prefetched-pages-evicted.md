# H361: a request got 503 although every page was readable

- **Found by:** the tests of incremental backups, about once in 3,000 requests with 64 at a time and a cache of 1 MiB.
- **Cause:** a blocking thread read the request's pages only into the cache. Other requests' reads evicted one before the worker tried again, and the 16th attempt gave `catalog_unavailable`.
- **Fix:** the blocking thread hands the pages to the worker, which finds them by hash whatever the cache holds.
- **Test:** `repeated_read_finds_its_held_pages_after_their_eviction`, and every case that uses `find_wrong_responses`.
