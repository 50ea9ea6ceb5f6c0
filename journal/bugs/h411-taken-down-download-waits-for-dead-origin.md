# H411: a download of taken-down content stalled for 5 minutes if its origin died

- **Found by:** an independent test (a model). Release 0.4.0 has it too.
- **Cause:** the edge had tags for content that it lacked. After the takedown only the serving origin had the blob. That origin was unreachable, so the edge never saw every origin answer 404, and retried as during an outage: wget waited for 301 s.
- **Fix:** a taken-down blob gets the 7 retries of a missing one.
- **Cost:** such a download no longer outlasts an outage of its origin.
- **Test:** `scripts/test-regressions H411`.
