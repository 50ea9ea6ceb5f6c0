# B617: an origin with a failed disk copied the whole catalog into its memory

- **Found by:** an independent test (a model).
- **Symptom:** with a cache of 8 MiB, the process grew by 470 MiB after one publish.
- **Cause:** each failed lookup made a page count as missing, and the copy of a peer's state ignored each failed write.
- **Fix:** that copy first makes a write, since it has to be saved anyway. A snapshot's transfer and a repair fail once the unwritten pages exceed the cache's size, or 32 MiB if that is more.
- **Cost:** an origin whose disk refuses writes, and which lacks more pages than that, answers 503.
- **Test:** `B617`, and `pull_to_unwritable_store_has_bounded_memory`.
