# H25: the proxy failed pipelines on a slow link

- **Found** by the clients tester (a model). At 128 kbit/s, 16 pipelined files ended in "no data for 8s" while the link was full.
- **Cause.** The timer counted decrypted records of 16 KiB, which took 16 s each.
- **Fix.** It restarts whenever the socket has data, up to 32 times for each record. With 16 connections on that link, packet loss still caused 10 timeouts, which retries absorbed.
- **Cost.** An edge that sends a byte at a time can hold an attempt 33 times as long.
- **Test.** `tests/regressions/digest_mode/test_proxy_fails_pipeline_on_slow_link.py`, which depends on packet loss and is not a case; `tests/regressions/relay/test_slow_record_is_taken_for_stall.py`.
