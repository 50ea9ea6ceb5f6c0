# B17: the proxy reset a half-closed client

- **Found by** the follow-up tester (a model), with a client that shuts down its sending direction after the request.
- **Cause.** hyper takes that for an abort by default.
- **Fix.** `half_close(true)`.
- **Cost.** The request of a client that has gone continues until the first write fails.
- **Test.** `tests/regressions/digest_mode/test_proxy_resets_half_closed_client.py`.
