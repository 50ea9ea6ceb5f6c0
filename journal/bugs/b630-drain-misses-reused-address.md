# B630: a drained edge stayed in DNS under a former name

- **Found by:** an independent test (a model).
- **Symptom:** after a machine had returned under a new name, DNS named its address for up to 24 h, even with both names drained.
- **Cause:** the former name's probes succeeded through the new edge.
- **Fix:** that of [H642](h642-edge-without-heartbeats-stays-in-dns.md). A name without heartbeats can be drained, and leaves DNS by itself after 10 s.
- **Test:** `scripts/test-regressions B630`.
