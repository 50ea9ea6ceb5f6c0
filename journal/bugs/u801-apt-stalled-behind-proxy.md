# U801: apt once stalled behind the proxy on a slow link (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** in [one CI run](../ci-time.md) of `H121 2048`, it had five of ten packages after 160 s. Ten later runs passed.
- **Cause:** not traced.
- **Untried remedy:** repeat the case on a starved machine, and keep the logs.
- **Test:** none fails reliably.
