# L49: an empty substitute replaced a repaired catalog

- **Found by:** the disks tester (a model). No release has it.
- **Symptom:** after `fsck`, the site had no quorum, and the advised recovery lost a confirmed publish.
- **Cause:** an attempt at [H68](h68-damaged-inode-in-linked-store.md) started with `catalog.substitute` if the inode of `catalog` was damaged, and later took it for the newer one.
- **Fix:** the substitute is removed. Either directory can hold the newer votes and entries, and refusing to start until `fsck` has run loses neither.
- **Cost:** that part of H68 is open again.
- **Test:** `L49`.
