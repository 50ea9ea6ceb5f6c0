# H632: outage reserves can take the whole uplink cap (open)

- **Found by:** an independent test (a model).
- **Symptom:** with a cap of 10 Mbit/s, 80 cached downloads made the origin reset every new client for 10 s, and again after an outage. The default cap needs about 50 cores for that.
- **Cause:** reserve tags yield to other work only for CPU time. The uplink budget counts them as required traffic.
- **Untried remedy:** send reserve tags only from the budget's unused part.
- **Test:** `scripts/test-regressions H632`, an expected failure.
