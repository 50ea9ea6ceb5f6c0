# H642: an edge that missed a CA rotation stayed in DNS

- **Found by:** an independent test (a model).
- **Symptom:** its relay links stayed open but its fills were refused, so uncached files got 200 and no body. Probes passed, and `edges drain` had no effect.
- **Cause:** a drain was applied only to an arriving heartbeat, and DNS trusted passing probes over missing heartbeats.
- **Fix:** origins apply the roster's drain when they list an edge without heartbeats. DNS leaves out an edge that no origin has heard for 10 s, unless that is true of most serving edges, as it is after an outage of the origins.
  The edge's `/ready` fails after the same time.
- **Cost:** a DNS server that reaches none of the origins that hear a minority of the edges leaves those out, although they work.
- **Test:** `scripts/test-regressions H642`, with and without the drain.
