# H1461: one origin's slow link delays small publishes beside a large one (open)

- **Found by:** the test that found [H1460](h1460-slow-link-delays-takedown.md) (a model).
- **Symptom:** beside a large publish, with one of five origins receiving 2 to 3.5 Mbit/s, each small publish takes 8 to 15 s. In release 0.5.0 it does not wait, and that origin refuses requests instead.
- **Cause:** a commit waits until each member has the log's backlog, which the large publish keeps at 2 MiB.
- **Not tried:** the limit of 3 s that takedowns have would bring back [H621](h621-large-publish-stalls-distant-region.md), because small publishes took up to 8.8 s on its link.
  A window that holds about a second of the slowest member's measured rate would bound the wait without that.
- **Test:** `scripts/test-regressions --manual H1461`, an expected failure and a race.
