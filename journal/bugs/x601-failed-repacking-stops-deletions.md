# X601: one pack that could not be rewritten stopped all deletions

- **Found by:** an independent test (a model).
- **Symptom:** with PUT refused or one corrupt pack, removed and taken-down files stayed, so a full bucket could not be freed.
- **Cause:** a round rewrote packs first, and ended at its first error.
- **Fix:** takedowns, garbage, repacking and orphans are separate, and continue after an error ([the loops](../maintenance-loops.md)).
- **Cost:** none.
- **Test:** `scripts/test-regressions X601`.
