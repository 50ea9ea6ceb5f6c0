# H645: the proxy cuts downloads that a rate rule paces (open)

- **Found by:** an independent test (a model).
- **Symptom:** 41 of 150 downloads at a shared 1 MB/s were reset after their 200. All finished without the proxy.
- **Cause:** an origin may leave 10 s between slices, but `get` and `proxy` abandon a session after 8 s.
- **Untried remedy:** admit a body only if its slices come well within the client's timeout.
- **Test:** `scripts/test-regressions H645`, an expected failure.
