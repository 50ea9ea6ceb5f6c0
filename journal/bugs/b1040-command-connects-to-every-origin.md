# B1040: each command cost every origin a handshake and two read barriers

- **Found by:** a model that profiled small publishes.
- **Symptom:** a quarter of a small publish's CPU time on eight origins, and as much for `ls`.
- **Cause:** a command probed all origins to find the nearest, and polled all for the cluster's identity.
- **Fix:** it remembers the nearest for a minute, and sends the others a [probe without TLS](../publish-cost.md#the-survey).
- **Cost:** if the remembered origin is paused, one command waits 50 to 500 ms for it. An origin of another cluster, or of release 0.5.0, is polled two round trips later, and the latter logs a refused connection.
- **Test:** `B1040`, also with an address that is switched to a replacement between two commands.
