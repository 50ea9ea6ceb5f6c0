# L22: `edges set` undid an earlier `edges set`

**Found by.** The operations tester (a model).

**How it showed.** On a stopped edge, `--link-address` restored the region from before `--region`.

**Cause.** Absent options came from the edge's last heartbeat.

**Fix.** They come from the catalog's assignment if there is one. It is read after the request's ID is created, so a concurrent
`edges set` makes the command fail.

**Cost.** A new route, `/admin/assigned-placement`. From an origin of release 0.3.0 the command downloads the catalog instead.

**Test.** `configuration/test_edges_set_reverts_earlier_change.py`.
