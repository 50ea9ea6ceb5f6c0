# X607: a site that was restored from a rehearsal's backup forgot objects without deleting them

- **Found by:** an independent test (a model).
- **Symptom:** a takedown removed the object from `store status`, but not from the bucket.
- **Cause:** the collector skipped the objects of other cluster IDs, and then forgot the whole batch.
- **Fix:** it deletes every recorded object. The filter was meant for rehearsals, which the suspension already stops.
- **Cost:** none.
- **Test:** `scripts/test-regressions X607`.
