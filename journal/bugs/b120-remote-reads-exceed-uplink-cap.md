# B120: remote reads are outside the uplink cap

- **Found by:** an independent test (a model).
- **Symptom:** 250 requests for 10 bytes each, at an origin with a full disk, made its peers send it 570 MiB in 0.7 s.
- **Cause:** a [remote read](../remote-reads.md) fetches a whole segment of 2 MiB, through the route that repair uses. No budget covers that route.
- **Open.** Charging the sender's budget alone would make admitted responses wait for it, and a read fails after 8 s without data. The reading origin's admission would have to
  refuse requests by its peers' budgets. That was not built.
- **What bounds it:** 4 MiB in transit from each peer, and edges avoid an origin that has lacked files for 30 s. A slow link alone is harmless: at 16 Mbit/s,
  39 concurrent downloads of 3 MiB all ended whole, and each byte crossed it once.
- **Test:** `scripts/test-regressions B120`, an expected failure.
