# X3: a prefetch of a declared size aborted origins

**Found by** the libraries and publishing testers (models).

**Symptom.** A publisher staged a file of 2^64 - 1 bytes and asked for a prefetch, and origins aborted. A huge `--prefetch-timeout` panicked a handler.

**Cause.** Prefetch listed the segments of every reserved blob, stored or not, and added the request's timeout to an `Instant`.

**Fix.** It lists only stored blobs, each once. The timeouts of `prefetch` and `replicate` are capped at a week.

**Cost.** One `stat` for each prefetched blob.

**Tests.** `X3`.
