# B470: closed connections counted against the limits for up to 1 s

- **Found by:** the [growth curves](../growth.md). One edge made 14,940 handshakes a second with 2, 4 or 8 workers, and reset the other connections. Its descriptor limit allowed 15,000 connections.
- **Cause:** an origin keeps a connection until the edge has credited its last response, which pins the blob. After a response under 64 KiB, that credit waited for the edge's sweep, once a second, also when the client had closed.
  Both nodes held half a second's connections on average, and `max_connections` was also a limit per second.
- **Fix:** the credit leaves with the client's EOF, in the same deferred write.
- **Test:** `B470`. With a limit of 50, 99 of 400 sequential connections succeeded before.
