# H651: the proxy cuts a reader that pauses near a body's end (open)

- **Found by:** an independent test (a model).
- **Symptom:** files of about 140 kB were reset after a pause of 400 s, while larger ones survived it.
- **Cause:** a connection counts as idle once its body is in the socket. The proxy closes it, and the kernel later drops the unsent rest.
- **Untried remedy:** start the idle timeout when the send queue is empty.
- **Test:** `scripts/test-regressions H651`, an expected failure.
