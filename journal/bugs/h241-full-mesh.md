# H241: every edge linked and reported to every origin

- **Symptom:** an idle origin took 0.13 cores with 200 edges, so 1,000 would take 0.6.
- **Cause:** heartbeats, six kinds of poll and relay pings for each pair, and a check of each connection every 250 ms.
- **Fix:** [fleet size](../fleet-size.md).
- **Test:** `H241`.
