# B634: the proxy keeps a vanished machine's connection

- **Found by:** an independent test (a model).
- **Symptom:** such connections held their permits for over 15 minutes, against the manual's 150 s.
- **Cause:** the kernel sends no keep-alive probe while data is unacknowledged.
- **Fix:** the proxy resets a connection without an acknowledgement for 150 s, if three retransmissions or probes are unanswered (`proxy/activity.rs`).
- **Rejected:** `TCP_USER_TIMEOUT` also ends a paused reader whose kernel answers. Silence alone would end one after a single lost probe, since probes can be 120 s apart.
- **Cost:** a machine that vanishes during a long pause is noticed after three such probes.
- **Test:** `scripts/test-regressions --manual B634`.
