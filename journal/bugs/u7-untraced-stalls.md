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
that run missed the target itself, and 1,000 cold edges later stalled downloads for up to 21 s. 

**The stall of 21 s** matches the 20 s that an edge waited while it lacked CPU time, plus the 1 s for a holder. The run was not traced. One timer that was 80 ms late set that state for 4 s, so a machine that shares its cores was in it most of the time.
Without it a reader could still wait 7 s for peers, 1 s for a holder and 8 s for each origin.
Now the wait follows the mean lag of the timers, and a reader waits 2 s for a peer, 4 s for all peers and 4 s for an origin.

| Variant | Simulation with a silent peer: copies of 400 segments; longest wait | `starve-edges`, all 24 edges on a contended CPU: copies; hedges |
|---|---|---|
| Before | At most 408; under 8 s | 1.00 in four runs; 7 to 16 |
| Only the total, at 3.5 s; at 4 s | 412; 3.5 s, and 413; 4.3 s. Owners and their requesters reach the origin together | |
| With 2 s for a peer, and 1.5 s between gateways; 50 times the mean lag | At most 408; under 5 s | 1.20 and 1.48; 220 and 311 |
| The same with 150 times (chosen) | The same | 1.09 and 1.21; 168 and 175 |

So a fleet that has almost no CPU time takes 10 to 20% more from the origins, and finishes in the same 37 to 40 s. An edge whose timers stay over 30 ms late on average still waits for over 5 s.

**Test.** `U7` shows the restart's stall. `fill/simulation.rs` bounds the waits. The other items have none, because they have not been reproduced.
