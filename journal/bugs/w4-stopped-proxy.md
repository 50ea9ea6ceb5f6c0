# W4: a stopped proxy truncated downloads silently

- **Found by** the clients tester (a model). After SIGTERM, SIGINT or SIGKILL to `splitkey proxy`, urllib and Java exited 0 with a prefix.
- **Cause.** These clients notice only a reset. The proxy set `SO_LINGER` 0 after a body had failed, so the end of the process sent FIN.
- **Fix.** The option is set when a connection is accepted, and cleared only for an orderly close. A signal handler would miss SIGKILL.
- **Cost.** The end of the process also resets idle connections, and may discard the end of a response that was complete in the socket.
- **Test.** `scripts/test-regressions W4`.
