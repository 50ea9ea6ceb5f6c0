# H642: an edge that missed a CA rotation stays in DNS (open)

- **Found by:** an independent test (a model).
- **Symptom:** its relay links stay open but its fills are refused, so uncached files get 200 and no body. Probes pass, and `edges drain` has no effect.
- **Cause:** a drain is applied only to an arriving heartbeat, and DNS trusts passing probes over missing heartbeats.
- **Untried remedy:** take drains from the roster, and leave out an edge that no origin hears from while others are heard.
- **Test:** `scripts/test-regressions H642`, an expected failure.
