# B723: `--delete-after` ends half a second later for each archive that has due paths

- **Found by:** an independent test (a model).
- **Symptom:** paths that one publish omits in 40 archives are removed up to 22 s after their time. PUB-26 allows 3 s.
- **Cause:** `expire_due_items` in `crates/replication/src/expiry.rs` makes one removal in each tick, and `retain_first_archive` limits it to the first archive.
- **Fix:** one search serves every archive, and a tick starts removals for up to a second.
- **Test:** `scripts/test-regressions B723`.
