# H648: each resumption of `get` is charged as a whole file (open)

- **Found by:** an independent test (a model).
- **Symptom:** four cuts of a file of 30 MB used up a daily quota of 100 MB after 24 MB, and `get` deleted its partial file.
- **Cause:** a resumption with a manifest sends no `Range`, so the origin charges the full length again.
- **Untried remedy:** ask for the remaining range.
- **Test:** `scripts/test-regressions H648`, an expected failure.
