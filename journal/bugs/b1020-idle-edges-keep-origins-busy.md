# B1020: idle edges kept origins busy with probes and pings

- **Found by:** a model's profile of an idle fleet.
- **Symptom:** an idle origin's CPU time grew with the number of edges.
- **Cause:** probes of distance, relay pings and the links' timers had fixed periods.
- **Fix and cost:** their periods grow with the fleet ([idle links](../idle-links.md)).
- **Test:** `B1020`, and unit tests of the intervals.
