# B624: a silent read group outlived its lease

- **Found by:** an independent test (a model).
- **Symptom:** in a region of four origins, one pair failed as the other returned, and every publish still failed 45 s into a lease of 2 s.
- **Cause:** the leader evicted a region's group only if the next layout lacked that region.
- **Fix:** it evicts a group of which no origin remains in that region's next group, after the same wait for the lease.
- **Cost:** none.
- **Test:** `scripts/test-regressions B624`.
