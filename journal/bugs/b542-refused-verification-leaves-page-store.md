# B542: each refused `backup --verify` left a page store

- **Found by:** [T433](t433-review-of-index-and-backups.md), from reading. No release has it.
- **Cause:** to compare a damaged backup's content with the site's, it downloads the whole catalog into a new store. Only a successful run deleted other stores, so a scheduled one filled the disk.
- **Fix:** the refusal deletes that store. An interrupted run still leaves one until a run succeeds.
- **Test:** `B542`.
