# H635: fills kept asking silent origins first

- **Found by:** an independent test (a model).
- **Symptom:** for as long as an edge's nearest origins were silent, its uncached downloads took 10 to 15 s, and pacman gave up.
- **Cause:** a silent origin kept its distance, each attempt cost the handshake timeout, and the back-off of at most 8 s made clients' fills the probes.
- **Fix:** the estimator that the relay and the fills share records the first unanswered distance probe. One second and four round trips later the origin is avoided, and running fills stop waiting for it, until it answers any later probe or relay ping.
  A silent relay link and a hedge past an origin each start a probe, so there is no new timer. An origin that has never answered is covered too.
- **Rejected:** removing the origin from the locality. That would move the gateways, and so the owners of all segments, at each pause of a second.
- **Cost:** an origin to which the edge has no relay link gets its fills back up to 15 s after its return. The first fill of an outage can still wait 2 s, and 1 s for each further silent origin.
- **Test:** `scripts/test-regressions H635`.
