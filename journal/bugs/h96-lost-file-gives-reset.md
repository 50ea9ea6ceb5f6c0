# H96: a lost file answered 200 and a reset instead of 503

- **Found by:** reading, by a model. A directed run confirmed it.
- **Symptom:** after the loss of a served file's only copy, every request through an edge without the file was reset after 5 s.
- **Cause:** a worker's `ServedBlobs` skips the lookup in the store, and was cleared only if tagging failed. Tags from the memory cache did not fail.
- **Fix:** workers drop each blob that a round of repair fails to fetch, and that no answering origin has.
- **Rejected:** dropping a blob at its first failed read. Requests for a large file would get 503 during its repair, although other origins can supply its segments.
- **Cost:** a lost file gets 503 also where the origin's memory and an edge's cache could still have served it.
- **Test:** `H96`.
