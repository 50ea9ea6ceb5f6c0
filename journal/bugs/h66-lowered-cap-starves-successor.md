# H66: A restart that lowered the uplink cap shut out all new clients

- **Found by:** the budgets tester (a model).
- **Symptom:** After a change from 2,500 to 100 Mbit/s, no handshake finished while one passthrough download of the replaced process lasted.
- **Cause:** Under B4's fix, the replaced process repaid its successor's deficit at its own, higher rate. The successor never had a token.
- **Fix:** The successor's reply has its rate, and the replaced process adopts it if it is lower.
- **What remains:** A process that started without a cap reports no bytes, and finishes its responses without one.
- **Cost:** None.
- **Test:** `scripts/test-regressions H66`, which fails without the fix.

## Still open

`test_new_cap_misses_replaced_process.py` shows the remainder as an expected failure: 168 Mbit/s against a cap of 20. Untried: count bytes without a cap too.
