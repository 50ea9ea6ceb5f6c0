# X39: after a crash during an upgrade, an origin keeps taken-down content (open)

- **Found by:** the copies tester (a model).
- **Symptom:** the restarted origin deleted no blob until the process of 0.3.0 exited, at most `drain_timeout` later. Clients were not affected.
- **Cause:** the process of [L35](bug-l35-successor-crash-resumes-audit.md) keeps the crashed one's removal lock, which stops every other process's removals.
- **Why it stays open:** the old audit may still run, so releasing the lock would let a second crash lose confirmed files. Passing the lock to the
  restarted origin could avoid both; that was not built.
- **Test:** `cases/x39.txt`, expected to fail.
