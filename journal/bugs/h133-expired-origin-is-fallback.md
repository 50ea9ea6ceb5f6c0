# H133: clients reach an expired origin while the only valid one restarts (open)

- **Found by:** the hostnames tester (a model). Release 0.3.0 uses expired origins all the time.
- **Symptom:** with two of three origins' certificates expired, a `restart` of the third fails new connections for about 3 s.
- **Cause:** an edge first selects its healthiest links, and compares expiry only among those.
- **Not fixed:** preferring the valid origin whatever its health would make clients that do not verify, or whose clock is behind, wait for a dead one. It was not built. The expiry alerts fire long before.
- **Test:** `H133`.
