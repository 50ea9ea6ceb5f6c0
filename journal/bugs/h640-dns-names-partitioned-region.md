# H640: DNS keeps a majority of edges that have no quorum (open)

- **Found by:** an independent test (a model).
- **Symptom:** three of five edges reached only an origin without a quorum. DNS went on naming them for their region, where every request got 503.
- **Cause:** `dns/src/selection.rs` reads any 503 from most edges as an overload, and then excludes none.
- **Untried remedy:** tell `no_quorum` from an overload by the response's reason.
- **Test:** `scripts/test-regressions H640`, an expected failure.
