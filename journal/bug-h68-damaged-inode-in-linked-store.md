# H68: one damaged inode made an origin abandon its blob volume

- **Found by:** the budgets tester (a model).
- **Symptom:** with `blobs` as a symlink, the origin started with an empty store on the catalog's disk. As a mount point, it did not start.
- **Cause:** the fix of [H46](bug-h46-damaged-inode-blocks-start.md) renamed the symlink, and cannot rename a mount point.
- **Fix:** it renames the symlink's target. The removal lock moves to the next directory if `00` stays damaged.
- **What remains:** in a mount point, a damaged inode can be neither removed nor renamed. The origin cannot store that directory's blobs, and with a
  damaged `packs` or `staging` does not start, until `fsck` has run.
- **Cost:** none.
- **Test:** `cases/h68.txt`.
