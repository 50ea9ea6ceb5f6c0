# H29: an empty line after a request prevented the takeover

- **Found** by the follow-up tester (a model). An image was cut when its origin died.
- **Cause.** The extra CRLF counted as a pipelined request, so the response was not the connection's last and got no descriptor.
- **Fix.** Empty lines after a request are ignored for that decision too.
- **Cost.** None.
- **Test.** `scripts/test-regressions H29`.
