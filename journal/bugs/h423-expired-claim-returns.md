# H423: A claim outlasted its 10 minutes

- **Symptom:** from reading: a command whose scan hangs blocked the publishes of its paths again at most 3 s after its claim had ended, for 10 minutes each time.
- **Cause:** its renewals are a task of their own, and the renewal of an absent claim creates it. The unit test stopped at the first absence.
- **Fix:** the claim stays and loses its paths. It then only keeps its base generation.
- **Test:** `state/tests/claims.rs`.
