# B140: `edge join` called a valid token unknown while the origins had no quorum

- **Found by:** an independent test (a model) of [joining](../partner-edges.md).
- **Symptom:** with two of three restarted origins running, `join` failed after 3 s whatever its `--timeout`, and said that a newer token might have replaced this one.
- **Cause:** a restarted origin applies its log only once it has a leader, and `join` counted its 3 s for an unknown token from its own start.
- **Fix:** an origin without a leader answers that it is unavailable, and the 3 s count from the first of consecutive refusals.
- **Test:** `B140`, which fails without the fix.
