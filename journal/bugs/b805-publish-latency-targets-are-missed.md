# B805: publishes miss their latency targets at peak load (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** their p99 is 2.1 to 4.4 s against 2 s, and they raise other paths' p99 by 35 to 50% against 20%.
- **Cause:** see [publish latency](../publish-latency.md).
- **Untried remedy:** reduce the CPU time of a small publish.
- **Test:** none. The benchmarks measure it.
