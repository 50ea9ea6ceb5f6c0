# H461: some reserves are still short a minute after an outage (open)

- **Symptom:** 16,000 real downloads ran beside 452,000 simulated ones on 15 origins (commit 57bbffdb). Their edges were cut off twice for 60 s, 55 s apart. The first outage cost only the 18 downloads that began in the 4 s before it. In the second, 51 that were over 2 minutes old also ran out of tags after 10 to 30 s, and about 90 more stalled later.
- **Cause:** not traced. Only spare capacity refills a reserve. Between the outages 14 origins used about 4 of their 8 cores, but one, which had been losing CPU time to other guests, used 6.5. Edges balance by committed demand, not by reserves, and the simulated load could not leave that origin.
- **Test:** none. It did not show [with 2,000 downloads on one machine](../peak-misses.md#outages).
