# L90: `rollback` undid a nested archive's publish

- **Found by:** an independent test (a model) of archives as records. No release has it.
- **Symptom:** `rollback --prefix /debian` reverted `/debian/security`, also with `--nested-archives keep`, if that job's commands had a wider prefix or its generation had expired.
- **Cause:** the publisher found nested archives from the prefixes of retained later commands.
- **Fix:** the catalog names the archives whose own jobs have published since the target.
- **Test:** `L90`.
