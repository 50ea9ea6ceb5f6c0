# B624: a silent read group outlives its lease (open)

- **Found by:** an independent test (a model).
- **Symptom:** in a region of four origins, one pair failed as the other returned, and every publish still failed 45 s into a lease of 2 s.
- **Cause:** the leader evicts a region's group only if the next layout lacks that region.
- **Untried remedy:** also evict a group of which no member remains.
- **Test:** `scripts/test-regressions B624`, an expected failure.
