# H133: clients reach an expired origin while the only valid one restarts

- **Found by:** the hostnames tester (a model). Release 0.3.0 uses expired origins all the time.
- **Symptom:** with two of three origins' certificates expired, a `restart` of the third fails new connections for about 3 s.
- **Cause:** an edge first selects its healthiest links, and compares expiry only among those.
- **Fix:** when all usable origins are expired for the host, a connection waits without a route if an origin with a valid certificate has left in the last 8 s, or the worker started in the last second. An origin also sends its expiry with its first `Status`, not with its first pong.
- **Rejected:** preferring the valid origin whatever its health would make clients that do not verify, or whose clock is behind, wait for a dead one for good.
- **Test:** `H133`.
