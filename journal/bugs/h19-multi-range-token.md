# H19: a slow multi-range read outlasted its token

- **Found** by the clients tester (a model). The proxy reset a response where its second range began, after 60 s and a publish.
- **Cause.** Each range is a read of its own, and each read needed an unexpired token.
- **Fix.** On a connection that has accepted it, a token stays valid for 512 consecutive reads.
- **Cost.** A client can start those reads of one blob after the 60 s.
- **Test.** `tests/regressions/relay/test_slow_multi_range_read.py`.
