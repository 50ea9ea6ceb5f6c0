# H105: an edge that crashed during a probe counted as corrupting

- **Found by:** the ledger tester (a model).
- **Symptom:** it stayed out of DNS for 60 probes instead of 2.
- **Cause:** after a reset, OpenSSL fails the shutdown with a protocol error, which the probe took for the cause.
- **Fix:** an error of the shutdown is never the cause.
- **Cost:** none.
- **Test:** `H105`, which fails without the fix.
