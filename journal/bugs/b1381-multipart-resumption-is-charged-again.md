# B1381: the resumption of a multipart response is charged in full (open)

- **Found by:** reading, with the fix of [H648](h648-resumptions-use-up-quota.md). Release 0.5.0 has the bug too.
- **Symptom:** each cut of a response with several ranges costs the proxy's quota all of them again.
- **Cause:** the proxy repeats the client's `Range`, because a body without a manifest does not tell it which parts remain.
- **Untried remedy:** parse the parts' heads while they pass, and request only the ranges from the current one.
- **Test:** `scripts/test-regressions B1381`, an expected failure.
