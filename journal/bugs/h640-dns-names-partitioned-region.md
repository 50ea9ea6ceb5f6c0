# H640: DNS kept a majority of edges that had no quorum

- **Found by:** an independent test (a model).
- **Symptom:** three of five edges reached only an origin without a quorum. DNS went on naming them for their region, where every request got 503.
- **Cause:** `dns/src/selection.rs` read any 503 from most edges as an overload, and then excluded none.
- **Fix:** a probe reads the reason in the 503, which the origin authenticates. Three in a row with `no_quorum` or an expired certificate are no overload, once another edge has been served three times in a row.
- **Rejected:** the reason alone. A quorum returns to one edge after another, and the first would get all clients.
- **Cost:** such edges leave DNS one probe later than a minority does.
- **Test:** `scripts/test-regressions H640`.
