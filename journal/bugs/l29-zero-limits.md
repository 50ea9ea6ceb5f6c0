# L29: a limit of 0 erased the history

**Found by:** the tester of the operator's tools (a model).

**Symptom:** `publishing.max_generations = 0` passed `restart`, and expired every earlier generation. The limits on connections,
handshakes and memory refused every client at 0.

**Cause:** These keys were not validated, and 0 means no limit for two others.

**Fix:** The configuration's validation refuses 0 for each. That was not enough: one client gets 8/9 of an admission budget, so
1 connection, 1 handshake a second and 4 KiB of memory served nobody either. Their minimums are 2, 2 and 1 MiB, and timeouts have one of 10 ms.

**Cost:** None.

**Test:** `scripts/test-regressions L29`, whose scripts fail on 0.3.0.
