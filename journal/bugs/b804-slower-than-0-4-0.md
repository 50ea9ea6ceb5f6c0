# B804: some workloads are slower than in 0.4.0 (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** an unchanged publish of 500,000 files takes 1.0 s instead of 0.45 s, a scan of 10 million 27.5 s instead of 8.1 s, and the p99 of small files under heavy load is 87 ms instead of 36.
- **Cause:** [partly traced](../performance-history.md). A hot image's first minute seemed to cost 30% more CPU time too, which was a fault of its benchmark.
- **Partial fix:** a scan no longer waits for the origins after each batch. [Only a saturated machine has timed that](../publish-cost.md#unchanged-publishes).
- **Untried remedy:** bisect each.
- **Test:** none. The benchmarks measure it.
