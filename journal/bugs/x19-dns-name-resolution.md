# X19: DNS named a revoked edge, or an origin, while name resolution failed

- **Found by:** the monitoring tester (a model).
- **Symptom:** A revoked edge stayed for 28 s. An origin's address was served if its name did not resolve at the start.
- **Cause:** Revocations were applied behind sequential lookups, and a failed lookup was ignored.
- **Fix:** Each table drops revoked edges. Names are resolved in the background, by the DNS server and by every origin, which reports
  its results. No new address is named until each of the server's own lookups has ended.
- **Rejected:** SERVFAIL until every name has resolved: one dead origin whose name was deleted would then stop the site at the DNS
  servers' next restart.
- **Limit:** No node can know an address whose name none of them has ever resolved.
- **Cost:** Each origin resolves the members' names every 2 s.
- **Test:** `scripts/test-regressions X19`, which fails without the fix.
