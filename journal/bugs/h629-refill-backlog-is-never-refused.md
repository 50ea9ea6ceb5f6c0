# H629: admission does not see an edge's queue of fills (open)

- **Found by:** an independent test (a model).
- **Symptom:** after an edge lost its cache, requests at three times the uplink's rate were all admitted and stalled for 13 s, longer than pacman waits.
- **Cause:** the origin measures the delay of the segment requests that it has received. An edge sends 32 MiB at a time and queues the rest, so with few edges that delay never reaches the limit.
- **Untried remedy:** let edges report how long their oldest waiter has been queued.
- **Test:** `scripts/test-regressions H629`, an expected failure.
