# U803: edges close more kept-alive connections than in 0.4.0 (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** under starvation, [1.5 to 4 times as many](../library-review-0.5.0.md). In one run with cold caches, 17 of 22,222 requests met a close.
- **Cause:** not traced. By reading, only one change of the edge's relay between the two commits can add closes: the earlier pings of [H392](h392-pings-miss-throttled-origin.md), which find more starved origins, whose connections are then drained on purpose.
- **Untried remedy:** bisect from commit 26237184.
- **Test:** none fails reliably.
