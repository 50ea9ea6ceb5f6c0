# H635: fills keep asking silent origins first (open)

- **Found by:** an independent test (a model).
- **Symptom:** for as long as an edge's nearest origins were silent, its uncached downloads took 10 to 15 s, and pacman gave up.
- **Cause:** `fill/locality.rs` keeps a silent origin's distance, each attempt costs the handshake timeout, and the back-off of at most 8 s makes clients' fills the probes.
- **Untried remedy:** rank an origin last until a background probe has reached it, using the relay's knowledge of its links.
- **Test:** `scripts/test-regressions H635`, an expected failure.
