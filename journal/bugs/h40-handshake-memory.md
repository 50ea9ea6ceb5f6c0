# H40: a full origin reset handshakes instead of refusing them

- **Found** by the package tester (a model): 297 of 1,500 clients were reset beside an idle origin.
- **Cause.** The fix for X2 charged an OpenSSL handshake 32 KiB after its connection had been admitted. An edge retries only a refusal.
- **Fix.** Admission checks and reserves those 32 KiB.
- **Cost.** A rustls handshake holds them until its first turn, and takes the budgets' lock twice more.
- **Test.** `scripts/test-regressions H40`.
