# X42: a revoked administrator could force a recovery

- **Found by:** the ledger tester (a model).
- **Symptom:** its `recover --accept-data-loss` succeeded through an origin with a new disk, and dropped a confirmed publish.
- **Cause:** `recover` needs no quorum, so only the origin that received it checked the credential.
- **Fix:** before `recover` and `bootstrap`, an origin asks every other that answers whether the author is revoked.
- **Limit:** an origin that runs 0.3.0 cannot be asked.
- **Cost:** one more survey of the origins for these commands.
- **Test:** `X42`, which fails without the fix.
