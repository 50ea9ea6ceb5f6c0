# H134: an old disk outranked a site that was restored on few origins

- **Found by:** the recoveries tester (a model). It was a regression from L61's first fix; release 0.3.0 fails too.
- **Symptom:** H95 returned wherever half of the old voters kept their disks, so in every site with two origins.
- **Cause:** that fix required a majority of the old voters to have the restored cluster's disks.
- **Fix:** an origin that sees another cluster's quorum writes its last log ID to `catalog/other-cluster`. Only a disk whose log still ends there is left out.
- **Cost:** a new file, and two more requests for the report of a damaged disk.
- **Test:** `H134`, which fails without the fix.

**Since then,** the [cluster identity](../cluster-identity.md) has replaced `catalog/other-cluster`.
