# H630: two heavy networks get all others refused at their edge (open)

- **Found by:** an independent test (a model).
- **Symptom:** once two /24 networks had taken their shares of connections, ten idle networks were reset at that edge, although the origin had room.
- **Cause:** `admission/client.rs` applies the smaller of a prefix's share and its edge's, and two full prefixes equal the edge's. By reading, every such budget behaves so.
- **Untried remedy:** when the edge's share binds, refuse only the prefixes that use most of it.
- **Test:** `scripts/test-regressions H630`, an expected failure.
