# H651: the proxy cuts a reader that pauses near a body's end

- **Found by:** an independent test (a model).
- **Symptom:** files of about 140 kB were reset after a pause of 400 s, while larger ones survived it.
- **Cause:** a connection counts as idle once its body is in the socket. The proxy closes it, and the kernel later drops the unsent rest.
- **Fix:** the proxy sends its FIN as before, but keeps the socket and its slot until the client has acknowledged the rest (`wait_for_delivery`).
- **Cost:** such a reader counts against `max_connections`, like any other paused one.
- **Test:** `scripts/test-regressions --manual H651`.
