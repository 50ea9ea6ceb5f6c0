# H806: slight packet loss and partly slow disks go unnoticed (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** a node that loses a few percent of its packets, or reads only some files slowly, keeps its clients. See [origin outliers](../origin-outliers.md).
- **Cause:** both cause too few stalls for a verdict.
- **Untried remedy:** compare the nodes' latency percentiles.
- **Test:** `scripts/test-regressions H806`, an expected failure, for 2% loss.
