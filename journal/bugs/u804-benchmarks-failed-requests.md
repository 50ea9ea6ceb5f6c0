# U804: benchmarks have had unexplained failures (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** publishers got [no answer for 20 s](../publish-latency.md) in two runs, and a pair of 30 minutes failed 18 and 58 requests. `bench-fleet zipf` once failed two requests, and `bench-failover` a publish.
- **Cause:** not traced; most logs were not kept.
- **Untried remedy:** keep the logs of a failed benchmark.
- **Test:** none fails reliably.
