# Tests went on before SIGSTOP had taken effect

- **Found by:** `scripts/test` on 2 busy cores.
- **Symptom:** `no_handshake_fails_while_an_origin_is_paused_or_killed` got an unexpected EOF in a handshake.
- **Cause:** the test. A process's other threads run until the one that takes SIGSTOP is scheduled. The origin answered a ClientHello and then stopped. No other origin can finish that handshake, so the edge closed it after 1.3 s, as [documented](../docs/availability.md).
- **Fix:** this test and most others pause a node with `Node::pause_and_wait`. Assertions, workloads and timeouts are the same.
- **Measurement:** with 8 clusters and 4 busy loops on 2 cores, 71 handshakes failed in 234 pauses without the wait, and none in 294 with it.
