# W903: a list of removals after a rollback ends the repair of the rolled-back paths

- **Found by:** an independent test (a model) of the fix of [W618](w618-list-after-rollback-loses-files.md).
- **Symptom:** after `hold --release`, the job's first run has no new files. Later runs publish an index whose files stay absent, and print no warning.
- **Cause:** a list without written paths skipped the repair, but became the last publish, from which the next one looks for rollbacks.
- **Fix:** every list makes the repair.
- **Cost:** one more request for a list of removals.
- **Test:** `scripts/test-regressions W903`.
