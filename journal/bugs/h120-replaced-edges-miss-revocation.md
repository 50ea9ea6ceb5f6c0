# H120: of about 32 or more replaced processes, some missed their edge's revocation

- **Found by:** the pipelines tester (a model).
- **Symptom:** an edge restarts in place repeatedly, with one slow download in each process, and is revoked. Some downloads stayed open and stalled: 0 of 24, 2 of 32, 3 to 9 of 40, and 20 of 70.
- **Cause:** only an open poll returned the edge's own name, and past the limit of 64 connections the processes evict each other's polls. Afterwards an origin closed the edge's connections without a reason.
- **Fix:** a node answers a revoked edge's HTTP/2 requests with 403, for the up to 250 ms in which it closes the connection. Two such answers to the poll tell a process that it is revoked. One is too few, because a connection from before a CA rotation can get it. This also fixes the rest of [H93](h93-revoked-edge-stalls-downloads.md).
- **Cost:** a revoked edge can cause refusals, within its credential's limits of 64 connections and 200 refusals a second. They count in `splitkey_link_refusals_total`.
- **Tests:** `H120`, and `--pause` in `H93`, which fail without the fix.
