# B1430: one short network outage made a healthy edge slow

- **Found by:** an independent test (a model) of the overlapping probes of [H490](h490-lossy-edge-found-late.md).
- **Symptom:** 3 of 16 outages of 2.3 s excluded the edge as slow and drained its connections. Release 0.5.0 gave no finding in 16.
- **Cause:** overlapping probes end at their SYN retransmissions, 200 ms apart like their starts, so each counted as separate evidence.
- **Fix:** a probe that overlaps another slow one raises the score only to 3.5 of the 5 that a finding needs.
- **Cost:** a lossy edge needs a slow probe that starts after the first ones. H490's case still passed both of its two runs.
- **Test:** the manual case `B1430`, and `overlapping_probes_that_one_outage_delays_give_no_finding`.
