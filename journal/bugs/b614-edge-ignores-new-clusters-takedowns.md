# B614: running edges ignored the takedowns of a new cluster

- **Found by:** an independent test (a model).
- **Symptom:** after `bootstrap --first --replace-site`, taken-down content stayed on the edges for an hour.
- **Cause:** an edge kept the former cluster's version of the list, which was higher.
- **Fix:** an edge starts from an empty list whenever it follows another cluster or epoch, and drops its polls in progress.
- **Cost:** one more fetch of the list for each restore. An edge of 0.5.0 needs a restart.
- **Test:** `scripts/test-regressions B614`.
