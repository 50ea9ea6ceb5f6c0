# H110: a publish cut a pipelined response that had waited in the proxy

- **Found** by the downloads tester (a model). The second response of a pipeline waited 160 s, and was reset when its file was replaced after its head.
- **Cause.** The edge had closed the unread connection after 120 s. The proxy sent the head and the buffered bytes, and its resumption then found another version. With few buffered bytes the resumption precedes the publish, so a script with one connection passed in most runs.
- **Fix.** A response that was read ahead and has waited for 90 s is dropped before its head is sent, and requested again.
- **Cost.** Such a response costs a second manifest, usually a new session, and the bytes that were buffered. A client that then needs over 30 s for the buffered bytes can still meet [H111](bug-h111-slow-get-output.md).
- **Test.** `tests/regressions/cases/h110.txt`.
