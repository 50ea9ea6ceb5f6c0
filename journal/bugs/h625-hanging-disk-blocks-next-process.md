# H625: an edge with a hanging disk cannot be started again (open)

- **Found by:** an independent test (a model).
- **Symptom:** after SIGTERM, the next process fails with "Address already in use" for as long as the extra disk hangs.
- **Cause:** the disk's probe thread sits in an uninterruptible write, which keeps the process and its listeners alive.
- **Untried remedy:** close the listeners before exiting.
- **Test:** `scripts/test-regressions H625`, an expected failure.
