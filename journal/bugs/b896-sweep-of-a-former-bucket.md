# B896: a site that had left its bucket reported `collection_stopped` after the upgrade

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** the site had moved to local disks with release 0.5.0, and the operator had emptied the prefix or named another. The warning stayed, also after `store resume-collection`.
- **Cause:** the fix of X604 sweeps until the catalog records an empty bucket, which release 0.5.0 never did, and the sweep needs the marker.
- **Fix:** if no object is recorded and no origin finds the marker, the sweep records that the bucket is empty.
- **Cost:** the warning can show for one `publishing.audit_interval`.
- **Test:** `scripts/test-regressions B896`.
