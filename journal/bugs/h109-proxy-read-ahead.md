# H109: apt timed out through the proxy on a slow link

- **Found** by the downloads tester (a model). At 128 kbit/s, apt had 2 failed attempts and 205 kB after 100 s. Without the proxy it had none, and 1,565 kB.
- **Cause.** The proxy read the bodies of all ten pipelined requests at once, and releases only verified groups of 64 KiB. With a tenth of the link, a group took 40 s, and apt's timeout is 30 s.
- **Fix.** Manifests are still requested at once. Bodies are read ahead in order, as many as the latest body's first chunk shows that a connection receives groups in 8 s, and at least one. Bodies under 16 KiB are exempt. A body that has not started after 30 s is requested again at its turn, because its token expires. apt now has no failed attempt, and 1,499 kB.
- **Cost.** Until a connection's first chunk of 16 KiB, only two larger fills overlap. A response that is requested again costs a manifest and usually a new session. The wide-area figures were not measured again. Bodies that started before a link slowed down still share it, as do separate local connections.
- **Test.** `scripts/test-regressions H109`.
