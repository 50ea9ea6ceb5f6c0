# H342: pacman with one mirror fails if its origin dies in a connection's first moments (open)

- **Symptom:** 2 of 200 runs failed, in a handshake or at a first request. A body can also be cut before its descriptor has reached a holder.
- **Cause:** pacman retries only at another `Server` line, and a handshake cannot move. A second line with the same URL avoids it.
- **Test:** `H342` delays the handshake in a proxy until the origin is dead. The manual cases of `H340` count how often the race is lost.
