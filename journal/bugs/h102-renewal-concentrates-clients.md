# H102: an expired certificate put every edge in quarantine

- **Found by:** the downloads tester (a model).
- **Symptom:** a minute after the renewal, the first edge to pass 60 probes was the only one in DNS.
- **Cause:** every TLS failure counted as corruption by the edge.
- **Fix:** an otherwise valid certificate that has expired counts as the origin's 503.
- **Cost:** an edge that replays such a certificate leaves DNS after two probes, without a quarantine.
- **Test:** `H102`, which fails without the fix.
