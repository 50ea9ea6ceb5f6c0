# X616: one address can fill its edge's share of descriptors (open)

- **Found by:** an independent test (a model).
- **Symptom:** while one address held about 2,200 responses of 512 ranges, another network's download got no descriptor, and was cut when its origin died.
- **Cause:** `has_room` in `descriptor/table.rs` divides the table among edges, but not among client prefixes.
- **Untried remedy:** charge the table to prefixes too, and refuse only the heaviest.
- **Test:** `scripts/test-regressions X616`, an expected failure.
