# B36: `status` showed healthy origins as unreachable

- **Found by:** the repairs tester (a model).
- **Symptom:** With a silent first name server and one origin in /etc/hosts, the other names were not awaited.
- **Cause:** B30's fix waited 500 ms from the first name that resolved.
- **Fix:** It waits that long from the majority.
- **Cost:** None.
- **Test:** `scripts/test-regressions B36`, which fails without the fix.
