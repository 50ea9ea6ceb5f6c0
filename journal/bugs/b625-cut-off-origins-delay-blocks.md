# B625: cut-off origins delay blocks at an edge (open)

- **Found by:** an independent test (a model).
- **Symptom:** each block took up to 2.1 s to arrive instead of 5 ms.
- **Cause:** `edge/src/blocks.rs` holds its lock while it waits for such an origin's barrier, and repeats that every second.
- **Untried remedy:** fetch without the lock.
- **Test:** `scripts/test-regressions B625`, an expected failure.
