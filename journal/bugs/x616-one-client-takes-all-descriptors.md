# X616: one address could fill its edge's share of descriptors

- **Found by:** an independent test (a model).
- **Symptom:** while one address held about 2,200 responses of 512 ranges, another network's download got no descriptor, and was cut when its origin died.
- **Cause:** the table was divided among edges, but not among client prefixes.
- **Fix:** `descriptor/memory.rs` also counts each prefix. Those under 64 KiB have a share of their own, as large as their edge's.
- **Rejected:** making a heavy prefix leave part of its edge's share. That share shrinks when the same client fills other edges, and the remainder would vanish with it.
- **Cost:** one more hash table entry for each prefix that has a descriptor. An edge that states false addresses gets 36% of the table instead of 20%.
- **Test:** `scripts/test-regressions X616`; `prefix_that_floods_any_number_of_edges_leaves_room_for_others_at_each`.
