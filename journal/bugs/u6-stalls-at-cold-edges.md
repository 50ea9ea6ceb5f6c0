# U6: stalls of 5 to 13 s at 300 cold edges (not reproduced)

**Found by** the measurements in docs/wide-area.md, where the worst machine needed four times its usual CPU time.

**Attempt.** `bench-fleet cold-image` with 40 edges on one shared machine, confined to 6 cores and then to 1. The longest stall was 1.4 and 3.8 s, with no hedge and one copy.
So stalls grow with a lack of CPU time, but the reported ones did not recur, and 300 edges were not run.

**A possible cause, by reading.** The waits of several hedges added up, which [B11](b11-waits-for-silent-peers.md) has limited to 8 s. An edge that itself lacks CPU time still waits 20 s.

**Tests.** None. A [later attempt](../peak-misses.md#cold-edges) with 100 edges and one starved region had stalls of up to 5.2 s there, and 3.3 s elsewhere.
