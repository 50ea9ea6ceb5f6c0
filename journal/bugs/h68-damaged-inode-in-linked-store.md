# H68: one damaged inode made an origin abandon its blob volume

- **Found by:** the budgets tester (a model).
- **Symptom:** with `blobs` as a symlink, the origin started with an empty store on the catalog's disk. As a mount point, it did not start.
- **Cause:** the fix of [H46](h46-damaged-inode-blocks-start.md) renamed the symlink, and cannot rename a mount point.
- **Fix:** it renames the symlink's target. The removal lock moves to the next directory if `00` stays damaged.
  In a mount point, a damaged inode can be neither removed nor renamed. The store then stages in `staging.substitute`, or writes files instead of packs.
- **Failed attempt:** a substitute for a damaged `catalog` directory. It caused [L49](l49-substitute-replaces-catalog.md).
- **What remains:** until `fsck` has run, a store that is a mount point cannot take the blobs of a damaged directory among `00` to `ff`. The origin does not
  start with damage in a `catalog` that is a mount point, in the inode of `catalog`, or in that of `blobs`, whose substitute could be on the wrong disk.
- **Cost:** none.
- **Test:** `H68`.
