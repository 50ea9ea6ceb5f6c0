# H808: a large site waits minutes for its blob index (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** at 10 million blobs, a damaged [index](../blob-index.md) keeps an origin unready for 10 minutes, and a round of the bucket's collection that a takedown needs takes 375 CPU-seconds.
- **Cause:** both look up every blob at random.
- **Untried remedy:** join the maps in key order.
- **Test:** none. It needs that catalog.
