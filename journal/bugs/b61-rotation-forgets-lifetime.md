# B61: `rotate-ca` restored an earlier lifetime

- **Found by:** the runbooks tester (a model), by reading.
- **Symptom:** after `enroll --lifetime --output`, the reissued certificate had the lifetime of the first enrolment.
- **Cause:** only the grant came from the latest record.
- **Fix:** the lifetime does too.
- **Cost:** none.
- **Test:** `B61`, which fails without the fix.
