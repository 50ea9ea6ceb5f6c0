# W790: an edge that reaches no node which knows of a replacement serves the replaced cluster (open)

- **Found by:** the fix of [W607](w607-edge-stays-with-replaced-cluster.md).
- **Symptom:** a backup is restored while the former majority runs, against the manual, and no origin, edge or DNS server reaches both clusters. The former cluster's edges serve replaced files, and its commands succeed.
- **Why it stays:** that side receives exactly the messages of a site that has lost one origin, and must keep serving. A notice also counts for nothing if its signer is neither a member of the former cluster nor listed there: that is what an edge with an outdated list would bring from a spare machine ([W619](w619-reloaded-edge-follows-unlisted-origin.md)), and it must not stop the site.
- **Test:** `W790`, which is expected to fail.
