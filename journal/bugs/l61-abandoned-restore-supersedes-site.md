# L61: an abandoned restore superseded the running site

- **Found by:** the tester of earlier fixes (a model). It was a regression from H95's fix.
- **Symptom:** an operator restored a backup on one origin, stopped it, and continued with the two intact ones. After a crash of all three, the restored origin led alone and served the backup's content.
- **Cause:** H95's rule took a damaged disk as proof that its origin had seen the other cluster's quorum. Without a quorum both sides of a divergence mark their disks, so the last origin to do so won.
- **Fix:** seeing the other cluster's quorum has a record of its own ([H134](h134-old-disk-outranks-small-restore.md)).
- **Failed attempt:** requiring that a majority of the disk's voters have the other cluster's disks. That caused H134.
- **Rejected:** requiring that only one cluster has run without the other. A site that continues after one origin's death keeps that origin in its membership, so it would still have been superseded.
- **Cost:** see H134.
- **Test:** `L61`, which fails without the fix.

**Since then,** the [cluster identity](../cluster-identity.md) has replaced this rule. Returning to the former disks after a restore has run needs `recover --accept-data-loss --replace-site`, because clients may have seen the restored history.
