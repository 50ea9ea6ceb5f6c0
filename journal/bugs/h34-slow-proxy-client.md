# H34: a publish cut a slow download through the proxy

- **Found** by the connectors tester (a model). A client that read 10 kB/s was reset after its file had been replaced.
- **Cause.** The local socket buffered over 120 s of data, so the edge timed out the proxy's connection, and the resumption found another version.
- **Fix.** `TCP_NOTSENT_LOWAT` limits unsent data to 64 KiB.
- **Cost.** More wake-ups of the proxy. A client that stops reading for 120 s still needs its version to be current.
- **Test.** `scripts/test-regressions H34`.
