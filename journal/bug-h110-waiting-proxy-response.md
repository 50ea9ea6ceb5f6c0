# H110: a publish cut a pipelined response that had waited in the proxy (open)

- **Found** by the downloads tester (a model). The second response of a pipeline waited 160 s, and was reset when its file was replaced after its head.
- **Cause.** The edge had closed the unread connection after 120 s. The proxy sent the head and the buffered bytes, and its resumption then found another version. With few buffered bytes the resumption precedes the publish, so a script with one connection passed in most runs.
- **Failed attempt.** Requesting a response again once it had waited for 90 s ended the cuts, but caused [H121](bug-h121-proxy-discards-bodies.md), which needs no publish. It was undone.
- **Left to try.** Counting that time from the connection's last received byte.
- **Test.** `tests/regressions/cases/h110.txt`, expected to fail.
