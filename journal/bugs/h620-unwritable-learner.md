# H620: a learner whose disk refused writes answered every request with 503

- **Found by:** an independent test (a model).
- **Symptom:** it installed one snapshot, and then got no further entry.
- **Cause:** the fix of [H49](h49-unwritable-learner-promoted.md) withheld the reply until the disk had the snapshot, so that the learner was not promoted.
- **Fix:** a learner acknowledges applied entries as a voter does, and the leader asks whether its disk has them before it promotes it. A leader of 0.5.0 does not ask, so this starts with catalog format 8.
- **Cost:** one request for each promotion.
- **Test:** `H620` and `H49`.
