# H46: one damaged inode kept an origin from starting

- **Found by:** the ledger tester (a model).
- **Symptom:** with a damaged inode of `catalog/log`, `blobs/00`, `blobs/packs` or `blobs/staging`, the origin exited at each start. Without
  `blobs/staging`, it stored no file until a restart.
- **Cause:** such an inode can be neither opened nor replaced, and only a start created the staging directory.
- **Fix:** a starting origin renames the inode's parent to `NAME.damaged-TIME`, and moves the intact entries into a new one. The
  other origins then repair what is missing. A sole origin still refuses to start, because only `fsck` can bring its data back. Each write
  restores the staging directory. Doing that by path at first let an origin write below a bare mount point, as the formats tester (a
  model) saw, so it uses the store's descriptor.
- **Not a bug:** after a lazy unmount of `blobs` or of the data directory, a sole origin confirmed no file, pack or segmented blob, even with an old store below
  the mount point. It counts a copy only through its descriptor.
- **Cost:** one `stat` for each staged file. Two durability tests used a missing staging directory as their fault, and now put a file there.
- **Test:** `H46`.
