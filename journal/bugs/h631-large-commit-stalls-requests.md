# H631: a very large commit stalls the whole site (open)

- **Found by:** an independent test (a model).
- **Symptom:** unrelated requests waited about 1 s while a million replaced files were committed, and got 503 when as many were set to expire.
- **Cause:** the state machine repeats the draft's work for every change in an existing directory, and every read barrier waits for it.
- **Untried remedy:** prepare the merged tree outside the state machine, and adopt it if no other commit intervened.
- **Test:** `scripts/test-regressions --manual H631`, an expected failure that needs 4 GB.
