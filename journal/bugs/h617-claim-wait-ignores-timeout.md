# H617: the wait for a claim ignores `--timeout`

- **Found by:** an independent test (a model).
- **Symptom:** a publish with `--timeout 5s` was still waiting after 40 s, and had printed nothing.
- **Cause:** neither the origin's route (`admin/claims.rs`) nor the publisher limits that wait.
- **Fix:** a command that has waited for 3 s asks whose claim precedes it, and prints that. With `--timeout` it then exits with 3, after its abort is in the log.
- **Rejected:** ending the wait at the default of 20 s, which would fail every job behind a long scan.
- **Cost:** one request every 3 s while it waits.
- **Test:** `scripts/test-regressions H617`.
