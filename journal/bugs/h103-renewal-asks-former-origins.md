# H103: After the origins were replaced, a running edge never renewed its credential

- **Found by:** the runbooks tester (a model).
- **Symptom:** After `origins add` and `origins remove`, the edge served through the new origin until its credential expired, and then reset every client.
- **Cause:** Renewal asked only the origins that the configuration had at the start or the last reload. DNS servers and origins share that code.
- **Fix:** Each renewal also asks the members that the node knows. An origin leaves out former members, since it would wait for one of them to accept
  a certificate that it has issued to itself.
- **Cost:** One more request for each member whose address is not configured.
- **Test:** `scripts/test-regressions H103`, which fails without the fix. It covers only edges.
