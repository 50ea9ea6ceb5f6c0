# B21: `get` ignored signals while it opened a FIFO

- **Found by:** the connectors tester (a model).
- **Symptom:** SIGINT and SIGTERM had no effect until the FIFO had a reader.
- **Cause:** The open blocked the task that waits for signals.
- **Fix:** It runs on a blocking thread.
- **Cost:** None.
- **Test:** `scripts/test-regressions B21`, which fails without the fix.
