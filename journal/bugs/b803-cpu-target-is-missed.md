# B803: origins miss their target of CPU time (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** with 8 origins and 300 edges they deliver 0.96 times nginx's bytes per CPU-second, against a target of 2 to 2.5.
- **Cause:** nearly half of their time goes to [idle edges' polls](../where-the-time-goes.md).
- **Untried remedy:** replace the polls by streams that are silent while nothing changes.
- **Test:** none. The benchmarks of docs/performance.md measure it.
