# H608: `export --update` cannot finish in a busy archive

- **Found by:** an independent test (a model).
- **Symptom:** the export fails with "no reachable origin holds blob" or "not retained", and deletes what it has downloaded, so the next run starts from nothing.
- **Cause:** it reads one generation without holding it, and thinning expires that generation. By reading, plain `export`, `ls -R` and `diff` share this.
- **Fix:** an export of the current generation holds a claim without paths, which keeps its versions from thinning. It goes on without one after 3 s, or if claims are scarce.
- **Rejected:** continuing with the difference to the newest generation, which needs each round to be shorter than the thinning.
- **Cost:** one log entry at its start, one at its end and one every 3 s. A running export keeps one version of each archive.
- **Test:** `scripts/test-regressions H608`.
