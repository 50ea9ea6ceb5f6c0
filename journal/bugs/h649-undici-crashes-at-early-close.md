# H649: undici 7.28.0 crashes at the end of a large file (open)

- **Found by:** an independent test (a model).
- **Symptom:** its `fetch` ended the process with an assertion in 8 of 29 downloads of 128 MiB or more, and in none from nginx. Release 7.30.5 lacks the assertion.
- **Cause:** the origin closes the connection with a large file's last byte, which that client mishandles while its reader is paused.
- **Untried remedy:** delay the close for Node, as for apt.
- **Test:** `scripts/test-regressions H649`, an expected failure.
