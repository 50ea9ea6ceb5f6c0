# H616: frequent `remove` commands defeat a claim (open)

- **Found by:** an independent test (a model).
- **Symptom:** beside three removals a second, `rollback` and `publish --delete` from 200 ms away exit with 3 after 24 s.
- **Cause:** `records/claims.rs` lets every removal pass, and each one conflicts with the claimant's comparison.
- **Untried remedy:** let a removal wait a few seconds for a granted claim that it overlaps.
- **Test:** `scripts/test-regressions H616`, an expected failure.
