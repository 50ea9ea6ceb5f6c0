# B601: a takedown waited for the rewrite of unrelated packs

- **Found by:** an independent test (a model).
- **Symptom:** with 100 half-empty packs, two takedowns took 15 s and 57 s.
- **Cause:** takedowns ran in the same round as the repacking, and in the pause of four times its length.
- **Fix:** takedowns have a loop of their own ([the loops](../maintenance-loops.md)).
- **Cost:** none.
- **Test:** `scripts/test-regressions B601`.
