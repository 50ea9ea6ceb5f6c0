# X615: multipart descriptors bypass the uplink cap (open)

- **Found by:** an independent test (a model).
- **Symptom:** with five origins capped at 20 Mbit/s, one client's requests for 512 ranges made an origin send up to 218 Mbit/s to its peers, and none was refused.
- **Cause:** `descriptor_exchange.rs` copies each descriptor, with every part header, to all other origins, and admission does not count those bytes.
- **Untried remedy:** charge them to the client's prefix as remote reads are charged, and share a compact form of the ranges.
- **Test:** `scripts/test-regressions X615`, an expected failure.
