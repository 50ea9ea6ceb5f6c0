# X38: what `fsck` repaired stayed outside the store

- **Found by:** the budgets tester (a model).
- **Symptom:** taken-down content stayed in `blobs.damaged-TIME`. A site of two origins stayed down with its repaired log in `catalog.damaged-TIME`.
- **Cause:** the fix of [H46](h46-damaged-inode-blocks-start.md) never read those directories again.
- **Fix:** a start moves repaired blobs and packs back, where audits and takedowns reach them. Only one of three or more origins moves a catalog's inode
  away; others wait for `fsck`.
- **Rejected:** moving a catalog file back. It could meet the other file of a later state.
- **Cost:** one directory listing at each start.
- **Test:** `X38`.
