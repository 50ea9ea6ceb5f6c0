# H67: After a restart, one oversized passthrough download got every other prefix 503

- **Found by:** the budgets tester (a model).
- **Symptom:** 20 of 20 other prefixes were refused 100 kB.
- **Cause:** Under B4's fix, the successor charged all passthrough bytes of a replaced process as spending, without a limit on its share.
- **Fix:** The replaced processes get one prefix's share. The rest adds to the deficit, which delays only the next oversized body.
- **Rejected:** Reporting only the oversized part separately. A replaced process refills its own budget, so ordinary bodies could also take every refill.
- **Cost:** None.
- **Test:** `scripts/test-regressions H67`, which fails without the fix.
