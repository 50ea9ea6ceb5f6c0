# B897: the leader showed its delegate's last failure for good

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** after `store resume-collection` had forgotten a lost bucket, `status` still said that collection fails.
- **Cause:** the loop that renews the lease and replaces the delegate's report waited while the site had no bucket.
- **Fix:** it ends the delegation before it waits.
- **Cost:** none.
- **Test:** `scripts/test-regressions B897`.
