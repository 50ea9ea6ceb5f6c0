# U7: stalls without a fault, exhausted retries and a failed start (partly open)

**Found by** earlier checks (journal/independent-check.md), and the history tester (a model).

| Item | Attempt | Result |
|---|---|---|
| Stalls of 2 s at an origin's restart in place | Cold files of 300 kB, 3 origins, 6 restarts | Traced. Each restart gave a longest download of 1.2 to 2.2 s and 11 to 19 hedges, against 0.13 s and none without. Fills at the restarting origin get no answer until the edge hedges to another. No download failed |
| Stalls of 2 to 9 s without a fault | The guess was the loop through a holder ([B11](b11-holder-loop.md)), after an eviction: 6 edges with caches of 10 and 24 MiB, before that fix | Not reproduced: the longest of 8,000 downloads took 0.2 s |
| A failed start of `bench-fleet zipf` | 12 starts with a smaller corpus | All succeeded |
| 57 downloads that used up their retries | None: that run had five outages of the whole site, and its record was not available | Not traced |

**The restart's stall.** Files of up to 1 MiB are pushed with their tags and do not stall. A wrong guess was that fills wait for the new
process's first read barrier: refusing them after 200 ms changed nothing. The old process releases its listener and closes its fill connections, and
only then waits 2 s for its drain notice to reach the edges. New connections stay in the backlog meanwhile.

**Fix.** An edge avoids an origin for 2 s once a fill connection to it is lost, as it does after a failed connect. Accepting connections during the notice would give the
edges' new relay links to the old process, and was not built. A sole origin's fills still wait, and so does the first fill of an edge that had no connection to that origin.

**Stalls of 13 s at 300 cold edges** did not recur at [100 edges with one starved region](../peak-misses.md#cold-edges). U7 then left the known issues, which was a mistake:
that run missed the target itself, and 1,000 cold edges later stalled downloads for up to 21 s. It is open again.

**Test.** `U7` shows the restart's stall. The other items have none, because they have not been reproduced.
