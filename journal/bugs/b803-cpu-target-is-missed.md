# B803: origins miss their target of CPU time (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** with 8 origins and 300 edges, release 0.5.0 delivered 0.96 to 1.29 times nginx's bytes per CPU-second, against a target of 2 to 2.5.
- **Cause:** nearly half of the origins' time went to idle edges' polls.
- **Partial fix:** silent polls, batched heartbeats and fewer pings give 1.78 to 1.96 times. [What stands in the way](../where-the-time-goes.md#what-stands-in-the-way) has the rest.
- **Test:** none. The benchmarks of docs/performance.md and docs/release-day.md measure it.
