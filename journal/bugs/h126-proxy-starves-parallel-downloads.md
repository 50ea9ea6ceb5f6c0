# H126: pacman's parallel downloads time out through `proxy` on a slow link (open)

- **Found by:** the consumers tester (a model). Release 0.3.0 fails too.
- **Symptom:** with five parallel downloads on 256 kbit/s, pacman gets no byte for 10 s, fails and keeps nothing. It succeeds at 384 kbit/s, and without the proxy.
- **Cause:** the proxy passes on nothing before it has verified a group of 64 KiB, which takes over 10 s below 6.5 kB/s per download.
- **Not fixed:** reading fewer groups at once makes the other downloads wait as long, and pacman aborts when any one times out. Smaller groups would change the manifests and the edges' format. Neither was built.
- **Also rejected by reading:** releasing verified bytes slowly cannot help the first group, and five first groups alone take 10.2 s. A fix needs edges to send hashes for parts of a group.
- **Test:** `H126`.
