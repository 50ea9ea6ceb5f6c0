# X614: an edge can spend a peer's share of the origin's uplink (open)

- **Found by:** an independent test (a model).
- **Symptom:** one edge asked a healthy peer for 64 uncached segments, and the peer's own clients then got 503 for every cold package. Offers have the same effect.
- **Cause:** the peer fills for another edge at its own clients' priority (`cache/server.rs`), and the origin charges whichever edge asks it.
- **Untried remedy:** fill for peers at a lower priority within a budget for each, or name the requesting edge to the origin.
- **Test:** `scripts/test-regressions X614`, an expected failure.
