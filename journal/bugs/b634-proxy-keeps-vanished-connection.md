# B634: the proxy keeps a vanished machine's connection (open)

- **Found by:** an independent test (a model).
- **Symptom:** such connections held their permits for over 15 minutes, against the manual's 150 s.
- **Cause:** the kernel sends no keep-alive probe while data is unacknowledged.
- **Untried remedy:** time out a connection whose sent data stays unacknowledged, without cutting a reader that has only paused.
- **Test:** `scripts/test-regressions B634`, an expected failure.
