# H1000: a busy connection lost a wake-up (never released)

- **Found by:** a developer (a model), when a unit test with 4,101 requests failed in 5 of 12 runs on a loaded machine.
- **Symptom:** the server stopped reading a connection until the client closed it after 7 s.
- **Cause:** after its periodic check, a connection waits for its task's next wake-up. That wait was a branch of `tokio::select!`, which polls nothing once the task's budget is spent, so the wake-up counted as the first poll.
  It became possible when [connections with open requests](../table-versions.md) began to wait there too.
- **Fix:** the wait is outside the macro.
- **Cost:** none.
- **Test:** `connection_that_spends_its_task_budget_is_polled_again` in `link/src/rpc/server.rs`.
