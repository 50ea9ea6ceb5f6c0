# W120: a parent of expired archives was reported as absent

- **Found by:** an independent test (a model) of archives as records. No release has it.
- **Symptom:** `rollback N --prefix /pub` said that `/pub` is not in generation N, and advised `remove`, when only the history of `/pub/a` had expired.
- **Cause:** a directory that only leads to nested archives is in no archive's own content.
- **Fix:** a path is absent only if every archive below it is retained.
- **Test:** `W120`.
