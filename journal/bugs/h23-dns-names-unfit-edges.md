# H23: DNS named dead, draining or too few edges

- **Found by:** the monitoring tester (a model).
- **Symptom:** AAAA answers kept a dead edge. One stale origin hid a drain. A stall during overload left one edge of 12, and three
  broken edges of four stayed.
- **Cause:** Fallbacks applied to each address family, the fleet came from one origin, and overload was guessed from the history of
  probes.
- **Fix:** An IPv6 address must be as good as the best address of either family. The server polls every origin and takes a current
  heartbeat. Resets count as overload only if an origin has refused that edge's clients in the last 10 s, or the edge is saturated.
- **Rejected:** An empty A answer when only IPv6 probes pass: the server's own IPv4 route may be the fault, and resolvers would cache
  it. It answers SERVFAIL. Strictly taking the newest heartbeat would alternate between origins that disagree on a placement.
- **Cost:** Each DNS server makes two requests a second to every origin, instead of one to one of them.
- **Test:** `scripts/test-regressions H23`, which fails without the fix.
