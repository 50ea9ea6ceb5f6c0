# B1431: congested origins sent extra copies

- **Found by:** an independent test (a model) of the reader's shorter waits ([U7](u7-untraced-stalls.md)).
- **Symptom:** with each origin's path limited to 16 Mbit/s, 8 cold edges took 1.8 to 2.9 copies, against 1.1 to 1.6 in release 0.5.0. At 8 Mbit/s the last download ended after 55 s instead of 34 s.
- **Cause:** the limits of 2 s for a peer and 4 s for all peers overrode the estimate that congestion lengthens. The hedges then added to the congestion. An origin defers hedges only when its own uplink cap is the limit.
- **Fix:** the limits rise with the mean wait for chunks that did arrive, up to their former values. A silent peer delivers none, so it is bypassed as soon as before.

| Limit of one wait | Copies at 16 Mbit/s | At 10 Mbit/s |
|---|---|---|
| 2 s | 1.99, 2.08 | 2.50, 2.64 |
| 8 s, as in 0.5.0 | 1.07 to 1.23 | 1.40 to 1.61 |
| 4 times the mean, without each request's first chunk | 1.85, 2.16 | 2.23, 3.36 |
| 4 times the mean | 1.44, 1.57 | 1.64, 1.76 |
| 6 times | 1.37, 1.92 | 2.22, 2.89 |
| 8 times | 1.10, 1.25 | 1.27, 1.71 |
| 12 times (chosen) | 1.20 to 1.49 | |
| 16 times | 1.19, 1.29 | 1.39, 1.70 |

- **Cost:** an edge whose chunks take over 170 ms on average can wait for silent peers for longer than 4 s, up to 7 s.
- **Test:** the manual case `B1431`, and `reader_waits_longer_for_a_peer_only_while_transfers_are_slow`.
