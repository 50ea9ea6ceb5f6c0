# H803: concentration overloads origins that are short of packets (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** at 300,000 requests a second, 33,651 got 503 while origins used 2 of 8 cores. With busy edge machines, p99 stayed at 18.6 s. See [where the time goes](../where-the-time-goes.md).
- **Cause:** edges judge an origin by its threads' load, which omits the kernel's packet work. The refusals were not traced.
- **Untried remedy:** count that work in the load that an origin reports.
- **Test:** none. It showed only on many machines.
