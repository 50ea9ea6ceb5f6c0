# B1410: a drained edge that is stopping counts as serving (open)

- **Found by:** the model that fixed B627, from reading that fix.
- **Symptom:** without a DNS server, `status` gives only the warning `only_drained_edges` while the last edge is drained, has closed its listener and finishes its downloads. `doctor` does fail, because it connects.
- **Cause:** an origin stores the site's drain and the edge's own in one flag of the heartbeat, so the reports cannot tell them apart.
- **Attempt:** a failed probe of a DNS server ends the edge's count as serving, which covers sites that have one. The rest needs the origins to keep and forward a second flag, in new routes.
- **Test:** `scripts/test-regressions B1410`, an expected failure.
