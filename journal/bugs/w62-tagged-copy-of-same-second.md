# W62: W60 remained for a copy of the same second

- **Found by:** the pipelines tester (a model).
- **Symptom:** curl discarded the new version and saved its tag.
- **Cause:** curl also discards an equal date.
- **Fix:** that date is omitted too.
- **Cost:** none.
- **Test:** `W62`, which fails without the fix.
