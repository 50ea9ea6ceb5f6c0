# H630: two heavy networks got all others refused at their edge

- **Found by:** an independent test (a model).
- **Symptom:** once two /24 networks had taken their shares of connections, ten idle networks were reset at that edge, although the origin had room.
- **Cause:** `admission/client.rs` applied the smaller of a prefix's share and its edge's, and two full prefixes equal the edge's. Every budget behaved so.
- **Fix:** a prefix must leave headroom in its edge's share. The edge's usage counts again, up to 1.5 times the prefix's part of it, so a prefix that uses nothing reaches further than a heavy one.
  The edge's limit stays hard, because an edge can state any address.
- **Other factors:** with 1, three prefixes that flood 50 handshakes a second leave 0.9 of a handshake, by calculation. With 4, the second prefix of B5's case got 77 connections, and needs 80.
- **Cost:** an edge whose clients are in two prefixes gets 90% of a budget instead of 94%. The second prefix beside a flooding one gets 4.8% instead of 5.2%, and leaves the rest to a third.
- **Test:** `scripts/test-regressions H630`; `flooding_prefixes_leave_room_for_a_new_prefix_at_their_edge`.
