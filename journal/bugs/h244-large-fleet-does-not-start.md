# H244: 1,000 edges kept 32 origins from forming a quorum

- **Symptom:** on one machine, `splitkey dev` failed. On separate machines the start took 38 s, and a restart of all origins 53 s.
- **Cause:** an edge without an answer connected to every origin three times over, and polled each five times a second. That saturated the origins' packet processing, recovery needs an answer from every origin, and handshakes that timed out were repeated.
- **Fix:** [fleet size](../fleet-size.md#the-storm-of-h244).
- **Test:** `H244`.
