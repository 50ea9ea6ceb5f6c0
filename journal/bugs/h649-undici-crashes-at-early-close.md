# H649: undici 7.28.0 crashes at the end of a large file

- **Found by:** an independent test (a model).
- **Symptom:** its `fetch` ended the process with an assertion in 8 of 29 downloads of 128 MiB or more, and in none from nginx. Release 7.30.5 lacks the assertion.
- **Cause:** the origin closes the connection with a large file's last byte, which that client mishandles while its reader is paused.
- **Fix:** a large file's response to `node` or `undici` still has `Connection: close`, but the origin leaves the close to the client. The download has an open descriptor, and after a move the edge delays its shutdown, as for apt.
- **Rejected:** a persistent connection, as apt has. After a move, the next request would cross the close, and `fetch` does not repeat it ([H650](h650-restart-fails-node-fetch.md)).
- **Cost:** edges do not move these downloads for balance. A stopping origin waits for these downloads instead of handing them over, as it does for this client's smaller ones.
- **Test:** `scripts/test-regressions H649`, whose second case kills the origin of such a download.
