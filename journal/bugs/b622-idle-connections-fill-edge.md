# B622: idle connections keep an edge at its limit (open)

- **Found by:** an independent test (a model).
- **Symptom:** after a burst had reached `relay.max_connections`, the edge reset all new clients for 70 s while it sent nothing.
- **Cause:** only origins close idle connections early, and only for their own budgets.
- **Untried remedy:** let a full edge close its longest idle connections, or tell the origins that it is full.
- **Test:** `scripts/test-regressions B622`, an expected failure.
