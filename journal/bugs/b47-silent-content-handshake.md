# B47: `get` waited 16 s for a silent edge

- **Found by:** the scopes tester (a model). Release 0.3.0 passes.
- **Cause:** The content connection's handshake starts before the request, so H88's fix took its timeout for an early close and repeated it.
- **Fix:** Only a failure of the request itself is repeated.
- **Cost:** None.
- **Test:** `scripts/test-regressions B47`, which fails without the fix.
