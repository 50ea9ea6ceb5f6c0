# H135: a publish cuts a slowly read multipart response of `proxy` (open)

- **Found by:** the buffers tester (a model), from a developer's lead. Release 0.3.0 fails with larger ranges.
- **Symptom:** read at 8 kB/s, a response with ranges of 2 MiB and 1 MiB ends after the first if the file was replaced.
- **Cause:** the proxy requests a range once the previous one is consumed. The edge closes the idle connection after 120 s, and an old token is valid only on that connection.
- **Not fixed:** it needs the next range's request before the current one has been read, which was not built. Keeping the connection open would not survive an edge's restart.
- **Test:** `H135`.
