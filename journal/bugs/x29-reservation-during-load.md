# X29: an origin that started during a large publish panicked

- **Found by:** the ledger tester (a model).
- **Symptom:** a follower exited at its start while a publish of 3,000 paths ran.
- **Cause:** the leader's `ReserveLogSpace`, from the fix of H17, reached the log before its writer had started.
- **Fix:** the request fails until the log file is open, and the leader counts that as no answer.
- **Cost:** none.
- **Test:** `reservation_fails_until_the_log_is_loaded`. The tester's script needs 100,000 files and a race, so CI does not run it.
