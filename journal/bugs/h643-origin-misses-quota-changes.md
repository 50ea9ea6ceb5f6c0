# H643: an origin that misses a refund or a charge keeps a wrong quota

- **Found by:** an independent test (a model).
- **Symptom:** after a restart in place or a pause, one origin refused a client far below its quota for the rest of the day, or granted it a second quota.
- **Cause:** `traffic/exchange.rs` sends each difference once, and a copied balance can only raise the local one.
- **Fix:** an account has the charged and the refunded bytes of each origin process. Both only grow, so origins merge reports by their maximum, and a repeated, late or forwarded one is harmless.
  That also ends the double count of a charge that was in a copied balance and still on its way.
  An origin that has missed a report is probed every second, and gets the whole table once it answers. A replaced process reports to its successor too, and any process sends its last refunds before it exits.
  A starting origin repeats its copy until one other has answered.
- **Rejected:** repeating the differences needs sequence numbers and an unbounded queue for each peer, and does not help a successor.
- **Release 0.5.0** gets differences as before. Its own are summed separately and never forwarded, because they reach each origin directly.
- **Cost:** about 100 more bytes for each account with three origins, by the sizes of the types. An exit can wait 1 s for an unreachable origin if clients were charged. No timer runs while nothing is missing.
- **Test:** the three cases of `H643`; the unit tests in `traffic/usage.rs`; `traffic/test_quota_spans_releases.py`.
