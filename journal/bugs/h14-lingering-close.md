# H14: the edge closed while the client was still reading

**Found by:** the relay, operations, libraries and mirrors testers (models).

**Symptom:** After a restart, clients that pipelined at 15 to 40 kB/s were reset inside a body. A `PUT` of 20 MB got a reset
instead of 405.

**Cause:** The 5 s of lingering counted from the last write, when the kernel could still hold 512 KiB. The next request reached a
closed socket. The input window also still applied, although no origin renewed it.

**Fix:** Acknowledgements (`SIOCOUTQ`) count as progress while lingering. The 5 s apply only once nothing is unacknowledged, and
not to a pipelining client, which goes on sending while it reads its own receive buffer; `relay.send_timeout` applies otherwise. A
lingering connection discards up to 256 MiB.

**Cost:** A pipelining client that never closes keeps its socket, and a replaced edge process, for 60 s instead of 5 s.

**Test:** `scripts/test-regressions H14`, whose scripts fail on 0.3.0.
