# X41: a starting origin accepted a revoked administrator

- **Found by:** the ledger tester (a model).
- **Symptom:** a revoked administrator revoked an edge through an origin that had missed its revocation, or had a new disk.
- **Cause:** until its first read barrier, an origin's state is empty. It knew no revocation, and attached no author to the command. Only edges had to wait for that barrier.
- **Fix:** administrators and publishers wait for it too, on every route that reads or changes the catalog or content.
- **Limit:** until then, such an origin still tells a revoked administrator its status.
- **Cost:** one more read barrier after an origin's start.
- **Test:** `X41`, which fails without the fix.

## Still open

`test_starting_origin_tells_status.py` shows the limit as an expected failure. It needs a disk without the revocation.

No fix can pass it. With every other origin down and its disk empty, the origin has only the CA's certificate, and that signed both administrators' certificates in the same way. So it
must answer both or neither, and `origins list` and `bootstrap` must work in exactly that state. Asking reachable origins for their revocations would narrow the gap only when some are up but too few for a quorum.
