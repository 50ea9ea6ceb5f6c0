# B915: during a switch to a replica, the last origin recorded intact objects as damaged

- **Found by:** an independent test (a model), from reading the code.
- **Symptom:** after two of three origins had been restarted with a copy of the bucket, the third reported each new object as missing, and edges kept using it.
- **Cause:** an origin repeats the comparison of [L604](l604-origin-writes-to-replica.md) only when it writes or deletes, and a record of damage relied on the last verdict.
- **Fix:** a record of damage follows a comparison that began after the failed read. A refuted origin records nothing and counts as failing.
- **Cost:** a PUT and a GET at each voter before damage is recorded. Concurrent records share them.
- **Test:** `scripts/test-regressions B915`.
