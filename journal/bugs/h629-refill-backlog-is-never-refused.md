# H629: admission did not see an edge's queue of fills

- **Found by:** an independent test (a model).
- **Symptom:** after an edge lost its cache, requests at three times the uplink's rate were all admitted and stalled for 13 s, longer than pacman waits.
- **Cause:** the origin measured the delay of the segment requests that it had received. An edge sends 32 MiB at a time and queues the rest, so with few edges that delay never reached the limit.
- **Fix:** while a fill with a waiting reader has been queued for 100 ms, the edge sends that age before each client's input, and the origin adds it to its own delay. That also covers a slow path or gateway, for new content.
  For content that has left the origins, it counts only while a refill waits for the uplink ([B1440](b1440-slow-edge-link-refuses-cached-files.md)), and by the refills' part of that edge's pending fills, so a flood of new files does not get cached ones refused. An edge's report affects only its own link.
- **Rejected:** a field in the segment request, which 0.5.0 rejects, and which reaches the origin that fills instead of the one that admits. Refusing while the edge's window is full, which twenty fast cold downloads cause without any stall.
  The report is a Credit for connection 0, which 0.5.0 ignores.
- **Cost:** two atomic loads for each read from a client, and 20 bytes while fills queue. An edge of 0.5.0 reports nothing.
- **Test:** `scripts/test-regressions H629`: 300 of 450 are refused, and the longest stall is 1.5 s. Unit tests in `admission/fill_backlog.rs` and `cache/scheduler.rs`.
