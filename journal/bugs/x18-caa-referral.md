# X18: `doctor` passed a weak CAA record

- **Found by:** the monitoring tester (a model).
- **Symptom:** With an authoritative `--resolver`, it took a referral for the absence of records and checked the parent. With a
  certificate that has no DNS name it checked nothing.
- **Cause:** hickory reports a referral as `NoRecordsFound`. The second check counted certificates instead of names.
- **Fix:** An answer with name servers and no SOA record fails the check, and so does an empty set of names.
- **Cost:** None.
- **Test:** `scripts/test-regressions X18`, which fails without the fix.
