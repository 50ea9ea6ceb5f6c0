# H616: frequent `remove` commands defeat a claim

- **Found by:** an independent test (a model).
- **Symptom:** beside three removals a second, `rollback` and `publish --delete` from 200 ms away exit with 3 after 24 s.
- **Cause:** `records/claims.rs` lets every removal pass, and each one conflicts with the claimant's comparison.
- **Fix:** a `remove` waits at its origin until the claims that it would defeat have ended or are 15 s old. A slow `publish --delete` fits into that time by [H618](h618-long-scan-loses-claim.md).
- **Cost:** that wait. Holds, rollbacks and takedowns have none. [H1281](h1281-removals-starve-slow-rollback.md) remains.
- **Test:** `scripts/test-regressions H616`.
