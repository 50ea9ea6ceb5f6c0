# T1061: the downloads of `X16 --origins 3` could move before the takedown

- **Found by:** CI, once.
- **Symptom:** the precondition "the replaced process has exited" failed.
- **Cause:** the test. With several origins, a replaced process drops the pipelined request and seals the response, so the edge moves it to the successor at a random time
  within 4 s. Only the takedown forbids that, and the test relied on running it first. A delay of 6 s before the takedown repeats the failure, with two moves in the edge's metrics.
- **Wrong guess:** that a starved process looked silent. The downloads also moved with `relay.silence_timeout` and `relay.failover_timeout` at 60 s.
- **Fix:** the edge is paused from the restart until the takedown is confirmed. The assertions are unchanged.
- **Test:** with that delay, the case now passes. It still fails on release 0.4.0, which has the bug.
