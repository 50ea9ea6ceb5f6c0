# H56: a lifted takedown failed `backup` and `restore`

- **Found by:** the formats tester (a model).
- **Symptom:** both failed until the generations with that content had expired.
- **Cause:** they took the deleted blob for a lost one.
- **Fix:** they accept the absence of a blob that the catalog [records as lifted](h26-lifted-takedown.md).
- **Cost:** none.
- **Test:** `H56`.
