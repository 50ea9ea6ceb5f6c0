# H643: an origin that misses a refund or a charge keeps a wrong quota (open)

- **Found by:** an independent test (a model).
- **Symptom:** after a restart in place or a pause, one origin refused a client far below its quota for the rest of the day, or granted it a second quota.
- **Cause:** `traffic/exchange.rs` sends each difference once, and a copied balance can only raise the local one.
- **Untried remedy:** exchange each origin's running totals, which can be sent again.
- **Test:** `scripts/test-regressions H643`, an expected failure.

Since the polls are silent, a refund survives a pause of 10 s. Probably the one message waits in the paused origin's socket; that was not traced. A pause of 23 s lost it in 4 of 4 runs, so `--refund` uses that.
