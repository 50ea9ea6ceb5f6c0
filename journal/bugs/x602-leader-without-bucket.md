# X602: a leader without the bucket stopped takedowns and moves

- **Found by:** an independent test (a model).
- **Symptom:** a taken-down object stayed although two of three origins reached the bucket.
- **Cause:** only the leader collected, moved and scrubbed.
- **Fix:** the leader lends the work to another origin while it fails at it ([the loops](../maintenance-loops.md)).
- **Cost:** one request a second while the work is lent, and a full examination by each new collector.
- **Test:** `scripts/test-regressions X602`.
