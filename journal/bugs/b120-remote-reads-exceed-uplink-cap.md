# B120: remote reads are outside the uplink cap

- **Found by:** an independent test (a model).
- **Symptom:** 250 requests for 10 bytes each, at an origin with a full disk, made its peers send it 570 MiB in 0.7 s.
- **Cause:** a [remote read](../remote-reads.md) fetched a whole segment of 2 MiB, through the route that repair uses. No budget covered that route.
- **Fix:** these reads have a route of their own, whose sender takes its uplink's tokens for each piece. All other origins together get the turns of one edge, so a
  read keeps receiving and never reaches its timeout of 8 s without data. A short range takes one chunk of 256 KiB; only a read of a second chunk takes the segment.
- **What remains:** the reading origin's admission does not know its peers' budgets, so its responses slow down instead of being refused. A peer of release 0.4.0
  still sends whole segments, outside its cap.
- **Test:** `scripts/test-regressions B120`.

## Still open

`test_remote_reads_are_never_refused.py` shows the remainder as an expected failure: 30 of 40 admitted downloads took over 15 s.

**Failed attempt.** `experiments/overload/limit-starting-reads.patch` starts a response only when one of four permits is free, and holds that until the first segment has arrived. The others get 503 after 6 s.
Then 28 to 30 of the 40 were refused, but the last admitted download took 12 to 15 s, and 2 of 20 runs still failed. Starts continue for those 6 s, and the edge probably fills from the same slow peers.
It would also refuse responses that now finish, on a distant full origin or while all disks are slow. So it was not kept. Left to try: refuse at once, by the measured rate of the peers.
