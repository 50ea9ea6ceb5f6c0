# H608: `export --update` cannot finish in a busy archive (open)

- **Found by:** an independent test (a model).
- **Symptom:** the export fails with "no reachable origin holds blob" or "not retained", and deletes what it has downloaded, so the next run starts from nothing.
- **Cause:** it reads one generation without holding it, and thinning expires that generation. By reading, plain `export`, `ls -R` and `diff` share this.
- **Untried remedy:** keep the staged files, and continue with the difference to the newest generation.
- **Test:** `scripts/test-regressions H608`, an expected failure, and a race: thinning can keep the generation. It passed in two of three runs on a very busy machine. On one core, release 0.5.0 and this one each failed three of three.
