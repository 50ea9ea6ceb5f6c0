# X510: after a restore to disks, a takedown left its content in the bucket

- **Found by:** an independent test (a model), from the source of `restore`.
- **Cause:** a full backup of a site with a bucket restores to the origins' disks and forgets its objects. `store status` then shows none, and no
  collection or takedown deletes them. Neither the command nor the manual said so.
- **Fix:** both now tell the operator to empty the prefix. The site does not, because a catalog-only backup may need those objects, and the restore must work without the bucket.
- **Later:** that was no fix; see [X609](x609-restore-to-disks-keeps-takedowns.md).
- **Test:** `scripts/test-regressions X510`.
