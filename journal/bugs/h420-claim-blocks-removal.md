# H420: A claim blocked `remove`, `hold` and `rollback`

- **Symptom:** a `remove` that had lost two conflicts waited for as long as another command kept an overlapping claim.
- **Cause:** the log lets these commands pass [claims](../claims.md), but their third attempt first waited for the grant of its own.
- **Fix:** they wait for 2 s, which the origin rounds up to 3, and then run with their claim still queued. It already blocks every later publish.
  Without any wait, a queue of short claims would defeat each attempt (H350), so the timeout doubles with each loss.
- **Test:** `H420`.
