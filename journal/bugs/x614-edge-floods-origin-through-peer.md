# X614: an edge can spend a peer's share of the origin's uplink (open)

- **Found by:** an independent test (a model).
- **Symptom:** one edge asked a healthy peer for 64 uncached segments, and the peer's own clients then got 503 for every cold package. Offers have the same effect.
- **Cause:** the peer fills for another edge at its own clients' priority (`cache/server.rs`), and the origin charges whichever edge asks it.
- **Failed attempt:** while the edge's last fill for a peer took over 250 ms, each peer got one miss at a time. The case passed, but only because one segment takes 0.9 s at its cap, and the
  origin refuses from a delay of 1 s. At 10 Mbit/s, which still exceeds an edge's share in a fleet of 300, three of six packages got 503 (six without the limit).
  It also moves honest queues to where the origin cannot defer hedges: four cold edges took 1.04 copies instead of 1.00, and one's hedges rose from 5 and 6 to 14 and 20, in one run each.
  Every fill from a distant origin would count as slow too. It was not kept.
- **Why a lower priority is not enough:** the refusal depends on the age of the edge's oldest request at the origin, whatever its priority at the edge.
- **Untried remedy:** name the requesting edge in the fill, and let the origin keep a queue and a delay for each pair of edges. Charging the named edge itself would let any edge get another's clients refused.
- **Test:** `scripts/test-regressions X614`, an expected failure.
