# X615: multipart descriptors bypassed the uplink cap

- **Found by:** an independent test (a model).
- **Symptom:** with five origins capped at 20 Mbit/s, one client's requests for 512 ranges made an origin send up to 218 Mbit/s to its peers, and none was refused.
- **Cause:** `descriptor_exchange.rs` copies each descriptor, with every part header, to all other origins, and admission did not count those bytes.
- **Fix:** the part headers, times the other origins, are charged to the client's prefix and edge in a budget of 5% of the cap. A response that does not fit runs without a descriptor, and
  tries again at each tick. The bytes of all descriptors are taken from the uplink after they are sent, in turn with fill. The busiest origin of the case now sends 3.7 Mbit/s.
- **Rejected:** waiting for the uplink before an update, which would delay every descriptor when the origin is busiest; and a compact form of the ranges, which release 0.5.0 would decline.
- **Cost:** a response of one range takes no further lock. A client beyond its share can lose a multipart response when its origin fails.
- **Test:** `scripts/test-regressions X615`; `multipart_descriptors_of_one_prefix_delay_only_its_own`.
