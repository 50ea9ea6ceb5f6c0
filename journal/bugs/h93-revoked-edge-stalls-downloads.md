# H93: A revoked edge left its downloads stalled

- **Found by:** a developer (a model), from a tester's lead.
- **Symptom:** After `revoke`, downloads that lacked tags or content got neither bytes nor a close, so their clients did not resume elsewhere.
- **Cause:** The edge treated the origins' refusals as an outage, and waited for `relay.link_timeout` (5 minutes).
- **Fix:** Its open poll for revocations already returns its own name. From then on, while it has no usable link, it ends each connection
  after 5 s without progress.
- **Rejected:** Exiting, or ending every connection. A restore can lose the revocation, and the edge must then serve again.
- **A second fix:** An edge that had no poll open at its revocation never learned of it; see [H120](h120-replaced-edges-miss-revocation.md).
- **Cost:** None.
- **Test:** `scripts/test-regressions H93`, which fails without the fix.
