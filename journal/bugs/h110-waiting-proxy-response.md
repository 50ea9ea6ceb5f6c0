# H110: a publish cut a pipelined response that had waited in the proxy

- **Found** by the downloads tester (a model). The second response of a pipeline waited 160 s, and was reset when its file was replaced after its head.
- **Cause.** The edge had closed the unread connection after 120 s. The proxy sent the head and the buffered bytes, and its resumption then found another version. With few buffered bytes the resumption precedes the publish, so a script with one connection passed in most runs.
- **Failed attempt.** Requesting a response again once it had waited for 90 s ended the cuts, but caused [H121](h121-proxy-discards-bodies.md), which needs no publish. It was undone.
- **Rejected by reading.** Counting that time from the last received byte would still discard what a buffering link has already carried.
- **Fix and cost.** Those of [H111](h111-slow-get-output.md): the connection stays open, and no body is discarded for its age.
- **Test.** `scripts/test-regressions H110`. `H121` still passes, with 100% of the bytes.
