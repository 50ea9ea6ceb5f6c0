# H350: Change lists starved `rollback` and `publish --delete`

- **Symptom:** in an archive with continuous change lists, both exited with 3 on every run.
- **Cause:** they compare their whole prefix, and an attempt outlasts the interval between two commits.
- **Fix:** after two losses a command [claims its paths](../claims.md).
- **Test:** `H350`, which also checks that exactly the files of later generations remain; `state/tests/claims.rs`.
