# H244: 1,000 edges kept 32 origins from starting

- **Symptom:** on one machine, `splitkey dev` failed. With four origins on each of eight machines, the start took 38 s.
- **Cause:** an edge without an answer opened three kinds of connection to every origin, and polled each five times a second. That saturated the origins' packet processing, so they lost their quorum, and handshakes that timed out were repeated.
- **Fix:** [fleet size](../fleet-size.md#the-storm-of-h244). That start now takes 11 s. The run on one machine was not repeated, and a restart is still slow ([H300](h300-restart-with-slow-packet-processing.md)).
- **Test:** `H244`.
