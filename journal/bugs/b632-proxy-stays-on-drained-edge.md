# B632: a busy proxy never leaves a drained edge

- **Found by:** an independent test (a model).
- **Symptom:** 40 s after the drain and the change of the DNS answer, every request still went to that edge.
- **Cause:** the client resolves a name only if it has no idle session, and sessions have no maximum age.
- **Fix:** a request on an idle session resolves the name in the background, at most every 10 s. Sessions of an address that no answer of the last 15 s had are closed once they are idle. A failed resolution closes none.
- **Rejected:** a maximum age for sessions costs handshakes although nothing has changed.
- **Cost:** if the answers rotate among many edges, each session is replaced about every 20 s.
- **Test:** `scripts/test-regressions B632`.
