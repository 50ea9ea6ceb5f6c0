# H342: pacman with one mirror fails if its origin dies in a connection's first moments (open)

- **Symptom:** 2 of 200 runs failed, in a handshake or at a first request. A body can also be cut before its descriptor has reached a holder.
- **Cause:** pacman retries only at another `Server` line, and a handshake cannot move. A second line with the same URL avoids it.
- **Attempt:** an edge could end the connection in a way that makes pacman connect again. A mock server answered the ClientHello of pacman 6.0.2 with a FIN, a reset, and the alerts
  close_notify, internal_error and user_canceled. Each time it made one connection and exited with 1.
- **Why it stays:** once the ServerHello has reached the client, only the dead origin's secrets can continue the handshake. Copying them to another origin first would add a message and a round trip between origins to every handshake.
- **Test:** `H342` delays the handshake in a proxy until the origin is dead. The manual cases of `H340` count how often the race is lost.
