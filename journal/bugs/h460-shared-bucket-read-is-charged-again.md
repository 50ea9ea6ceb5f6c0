# H460: each request that waited for a read of the bucket was charged for one

- **Found by:** a test at scale. Republishing 1,100 popular files of 4 KiB under load gave 43,718 responses with 503 and `bucket_reads`, although the origins read only 26 MB from the bucket. Unreleased.
- **Cause:** admission charged 256 KiB to every response whose first segment was not cached. Concurrent misses share one fetch, so a popular file cost its rate of requests times the bucket's latency.
- **Fix:** the reader records the segments that have been charged, until their fetch ends, fails or is cancelled. Asking for a running fetch instead would miss the requests that are admitted before it starts.
- **Test:** `scripts/test-regressions H460`.
