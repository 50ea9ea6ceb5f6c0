# U7: stalls without a fault, exhausted retries and a failed start (open)

**Found by** earlier checks (journal/independent-check.md), and the history tester (a model).

| Item | Attempt | Result |
|---|---|---|
| Stalls of 2 s at an origin's restart in place | Cold files of 300 kB, 3 origins, 6 restarts | Traced. Each restart gave a longest download of 1.2 to 2.2 s and 11 to 19 hedges, against 0.13 s and none without. Fills at the restarting origin get no answer until the edge hedges to another. No download failed |
| Stalls of 2 to 9 s without a fault | The guess was the loop through a holder ([B11](bug-b11-holder-loop.md)), after an eviction: 6 edges with caches of 10 and 24 MiB, before that fix | Not reproduced: the longest of 8,000 downloads took 0.2 s |
| A failed start of `bench-fleet zipf` | 12 starts with a smaller corpus | All succeeded |
| 57 downloads that used up their retries | None: that run had five outages of the whole site, and its record was not available | Not traced |

**Tests.** None.
