# H632: outage reserves took the whole uplink cap

- **Found by:** an independent test (a model).
- **Symptom:** with a cap of 10 Mbit/s, 80 cached downloads made the origin reset every new client for 10 s, and again after an outage. The default cap needs about 50 cores for that.
- **Cause:** reserve tags yielded to other work only for CPU time. Tags also leave in one burst when an edge sends its credits, and any excess of 20 ms refused connections.
- **Fix:** optional sweeps wait while all tags exceed what other traffic left of 80% of the cap in the last half second, or 25% of the cap if that is more. An excess that only sweeps cause refuses work once it has lasted for 1 s, and only if required sweeps alone exceed that rate.
- **Failed attempt:** without that last condition, 3 to 38 of 100 clients were still reset. At 80% of the cap, bursts run into each other for seconds.
- **Rejected:** pausing optional sweeps by a link's backlog. Their results wait in the worker's mailbox until the next credit, so the backlog shows megabytes too late.
- **Cost:** downloads whose tags alone need over 80% of the cap get no reserve. A new client can wait behind half a second of tags. Priority between edges is unchanged.
- **Test:** `scripts/test-regressions H632`; `bulk_tags_refuse_connections_only_if_required_ones_cause_a_lasting_excess`.
