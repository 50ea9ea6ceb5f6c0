# H650: a restart in place fails a slow reader of Node's `fetch` (open)

- **Found by:** an independent test (a model).
- **Symptom:** the download ends with "other side closed" although every byte has arrived. A reload of nginx does the same.
- **Cause:** the replaced process closes right after a response that announced keep-alive.
- **Untried remedy:** delay that close for Node, as for apt.
- **Test:** `scripts/test-regressions H650`, an expected failure.
