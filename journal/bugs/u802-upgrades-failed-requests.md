# U802: upgrades and restores have failed a few requests (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** [one upgrade](../independent-check-0.5.0.md) cut six connections and another gave two 503s, as [earlier ones](../independent-check-after-0.3.0.md) had. One download got 503 just after a restore.
- **Cause:** attributed to CPU starvation and to H511, without a trace.
- **Untried remedy:** record each refusal's reason in those runs.
- **Test:** none fails reliably.
