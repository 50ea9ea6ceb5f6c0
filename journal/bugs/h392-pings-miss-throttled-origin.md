# H392: an edge worker can miss an origin that is throttled every 100 ms

- **Symptom:** with an origin stopped for 90 ms of each 100, p99 stayed at 100 to 180 ms in 5 of 16 runs. In four of them only seven of the eight workers had a verdict, and where that was sampled, the origin kept a third of the requests.
- **Cause:** a busy link was pinged every 100 ms, the default period of a CPU quota, so all pings could arrive while the origin ran, and no trial started. The simulation pings at random times, and so missed it.
  Closed-loop clients hid any period under 100 ms: a ping shares a request's write, and they send only after a response. So another interval alone would not have been enough.
- **Fix:** a request that no byte has followed for 40 ms plus a round trip causes a ping, which finds any pause of 70 ms on a short path. The interval of a busy link is 137 ms, for shorter pauses. The two were not measured apart.
- **Rejected:** a delay of 20 ms would wake a lightly loaded worker up to 50 times a second instead of 25, since its timer is not postponed. Starting a trial from the request's wait needs no timer, but any client could then keep all links in trials.
- **Test:** the manual case `H392`, with one closed-loop client, and a unit test of the delay.
