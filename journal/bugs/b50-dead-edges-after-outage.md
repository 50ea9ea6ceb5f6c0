# B50: A majority of edges that died during an outage of all origins stayed in DNS for 8 s after it

- **Found by:** the copies tester (a model). Release 0.3.0 takes 1.5 s.
- **Cause:** H73's fix disregards missing heartbeats for 8 s after the origins' silence, since they can reply before they have read them.
- **Fix:** that does not apply to an edge whose latest probe started after the silence and got no TCP connection. An edge accepts connections
  without an origin.
- **Rejected:** counting earlier probes too. A DNS server that was itself cut off would then name only the first edges that it reaches again.
  A shorter period for all edges would bring H73 back, since a heartbeat can take 4 s to be repeated.
- **Cost:** none. If the dead edge's host is silent, that probe takes its timeout of 3 s.
- **Test:** `scripts/test-regressions B50`, which fails without the fix.
