# L37: `backup` of a reverted disk erased a newer backup

- **Found by:** the upgrades tester (a model).
- **Symptom:** once publishes without changes had advanced the site's number past the backup's, `backup` deleted the only copy of a release.
- **Cause:** the comparison of nonces ignored confirmations, and took a number without a generation for an expired one. Equal lineages then
  sufficed, although a reverted disk has the same lineage.
- **Fix:** it compares confirmations too. If the site no longer knows the backup's last number, it must have a record of each of the backup's paths.
- **Limit:** see [L43](l43-earlier-replacement.md).
- **Cost:** a pass over the backup's tree, if its generation has expired on the site.
- **Test:** `L37`, which fails without the fix; `reverted_disk_is_no_descendant_after_confirmations_or_expiry`.
