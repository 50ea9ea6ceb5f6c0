# H605: an outage of 1 s stalled running downloads for 30 s

- **Found by:** an independent test (a model).
- **Symptom:** requests that the bucket had read and never answered held their downloads until the timeout.
- **Cause:** a read had at most one hedge, and a total timeout of 30 s.
- **Fix:** a GET without a reply is sent again after 2, 5 and 10 s, and the earlier ones stay open. A body fails after 5 s without progress, and has no other practical limit.
- **Cost:** up to four requests for one read of a bucket that takes over 10 s to reply.
- **Test:** `scripts/test-regressions H605`.
