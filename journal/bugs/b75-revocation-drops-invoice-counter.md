# B75: a revocation removed the edge's counter for invoices at once

- **Found by:** the procedures tester (a model).
- **Symptom:** the bytes since the last scrape were never exported, so the bound was too low.
- **Cause:** an origin removed all series of a revoked edge within a second, and likewise those of its previous region.
- **Fix:** the byte series stay for 5 minutes, and keep following the ledger.
- **Cost:** after a change of region, 5 minutes of the edge's bytes count in both regions. Freezing the old series would lose the bytes before the new one's first scrape.
- **Limit:** the series do not return if the origin restarts within those 5 minutes.
- **Test:** `B75`, which fails without the fix.

## An edge that was revoked before it had series

- **Found by:** CI, where the case failed with a counter of 0.
- **Cause:** series began only at the sample, once a second, after the edge's first heartbeat. A fast run revoked the edge before that sample, so there was no series to keep.
- **Fix:** a revoked edge with unexported counts and no byte series gets them for 5 minutes, with an empty `region`.
- **Limit:** `increase()` omits a series' value at its first scrape, as for every new edge.
- **Test:** `edge_that_is_revoked_before_it_is_listed_has_byte_series_for_5_minutes`. The case's `--listed` variant always covers the first fix.

## Still open

`test_restart_drops_revoked_edges_counter.py` shows the loss at a restart as an expected failure.
