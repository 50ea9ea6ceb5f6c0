# W618: after a rollback, the next list lets files of the current index expire

- **Found by:** an independent test (a model).
- **Symptom:** rsync never lists the good packages of the bad run again, so they keep the rollback's expiry.
- **Cause:** A list is relative to the source's previous state, and nothing recorded that the site had left it.
- **Fix:** `--itemized-from` records its generation in the cache directory, asks the origin what has happened since, and compares the whole directory after any other command, a lifted takedown or a restore.
  `--files-from` adds the paths that a rollback has reverted, once its hold is released. See [change lists](../change-lists.md#lists-that-cannot-be-trusted).
- **Cost:** One more request for each list.
- **Test:** `scripts/test-regressions W618`, which includes the seeded test of the job of release 0.5.0.
