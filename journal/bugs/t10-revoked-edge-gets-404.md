# T10: a test saw an edge's revocation only by chance

- **Found by:** one run of `a_removed_origin_cannot_withhold_revocations` on a busy machine. It waited 120 s for a refusal that the edge had logged.
- **Cause:** the test requests an undeclared path with the revoked credential, and takes 404 for acceptance. The server answered 404
  before it checked the revocation, and a revoked edge's connection stays open until the next periodic check, every 250 ms. So a probe
  was refused only if that check fell between its handshake and its request. Nothing but the 404 was exposed: every declared route gave 403.
- **Fix:** in the server, which checks the revocation before it looks up the path. A 404 also told a revoked node to upgrade its peer.
- **Test:** `only_a_peer_that_is_not_revoked_learns_that_a_route_is_unknown`. The first test is unchanged.
