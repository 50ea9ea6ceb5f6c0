# H60: Beside a 0.3.0 origin, DNS named edges that had never worked

- **Found by:** the answers tester (a model).
- **Symptom:** A majority of edges that reset every client was named.
- **Cause:** H23's fix assumed that an origin without a report refuses every edge.
- **Fix:** It assumes that only for an address that has passed a probe.
- **Cost:** None.
- **Test:** `scripts/test-regressions H60`, which fails without the fix.
