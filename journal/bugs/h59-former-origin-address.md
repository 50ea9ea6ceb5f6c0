# H59: An edge on an origin's former address stayed out of DNS

- **Found by:** the answers tester (a model).
- **Symptom:** A restart of the DNS server did not help, as it did in 0.3.0.
- **Cause:** X19's fix let origins report every address that a name had ever had.
- **Fix:** They report the last successful lookup, and a DNS server keeps only each origin's last report.
- **Cost:** None.
- **Test:** `scripts/test-regressions H59`, which fails without the fix.
