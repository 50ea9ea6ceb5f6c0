# U800: a replaced origin once exited during a download (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** `X16 --origins 3` failed so [once in CI](../ci-time.md).
- **Cause:** not traced.
- **Untried remedy:** repeat the case on a starved machine, and keep the logs.
- **Test:** none fails reliably.
