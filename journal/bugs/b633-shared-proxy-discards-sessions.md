# B633: a shared proxy repeats handshakes (open)

- **Found by:** an independent test (a model).
- **Symptom:** 24 runs of apt caused a handshake for every fifth download, so origins sent 5.5% of files of 25 kB.
- **Cause:** the client keeps 64 idle sessions, although the proxy uses up to 2,048.
- **Untried remedy:** size the pool by the proxy's limit.
- **Test:** `scripts/test-regressions B633`, an expected failure.
