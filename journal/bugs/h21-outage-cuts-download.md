# H21, H50: outages within the limit cut downloads

**Found by** the relay tester (a model), and H50 by the handovers tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A 4-minute outage cut downloads that cannot move | TCP's next retransmission came after the timeouts | An origin waits 2 minutes longer for a silent link and its responses, and so does an edge once a replacement link has connected |
| A 6 s pause cut a download with a pipelined request | Any input reset its age | Input keeps the age while the client cannot have the whole response |

**A failed attempt (H50).** `TCP_RTO_MAX_MS` at 2 s ended the wait for TCP's backoff. But without a route the kernel gives up after 15
probes, whatever `TCP_USER_TIMEOUT` is, so a 45 s outage cut downloads. By calculation, surviving 5 minutes needs a limit of 36 s.

**The fix of the backoff.** No call makes a socket retransmit before its timer. But the limit of 15 applies only while nothing is in flight. So both ends read `TCP_INFO`
every 4 s, and set `TCP_RTO_MAX_MS` just while the socket retransmits. The backoff remains on kernels before 6.15, and for an end that had nothing in flight when it lost its route.

**Cost.** An origin keeps a dead edge's connections for 7 minutes instead of 5.

**Test.** `H21` and `H50`.

## Still open

The backoff of up to 2 minutes before Linux 6.15, or after a lost route, has no test.
