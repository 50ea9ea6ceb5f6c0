# U372: a forwarder without members vouches for all origins (dismissed)

- **Suspected by:** a tester (a model), from reading. `Forwarder::add_heartbeat` returns only the names of failed calls, so without members it returns none.
- **Why no edge gets that reply:** an empty catalog has no cluster identity, so `require_expected_cluster` refuses every request of an edge that follows a cluster. The edge counts the origin as failed and takes the next.
- **Tried:** five origins with erased disks, and an edge with `max_full_mesh_edges = 0`. Every heartbeat failed, and the edge had five contacts. A reply that says "no members" was written, changed nothing, and was dropped.
- **A stale membership** lacks only origins that were added while the forwarder was cut off. It then reports the earlier ones as unreached, and the edge's visits reach the rest.
