# U9: edges discarded segments as corrupt although no disk was

**Found by** the history tester (a model): 40 segments, in a run with small caches, cache deletions and restarts in place. No wrong byte was sent.

**Cause.** In a restart in place the successor indexes the packs while its predecessor still evicts from them. The successor then read a hole, and counted it as
corruption. A test reproduces that; the original run was not repeated. By reading, a successor that started on a deleted directory also reused
pack IDs that its predecessor still punched holes in.

**Fix.** An erasure clears the slot first, and a failed read whose slot is gone is a plain miss. The pack IDs of an empty directory start at a random number.

**Cost.** None. A record that a kill has torn still counts as corrupt.

**Tests.** `record_that_a_predecessor_has_erased_is_not_counted_as_corrupt` in `crates/edge/tests/cache/tiers.rs`.
