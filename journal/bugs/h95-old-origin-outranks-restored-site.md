# H95: an origin from before a restore outranked the restored site

- **Found by:** the runbooks tester (a model).
- **Symptom:** an origin that was down during a restore returned and showed as diverged. At the next recovery the restored voters were marked as damaged, and the advised `recover --accept-data-loss` adopted the catalog from before the restore.
- **Cause:** a restored log starts in epoch 1, and a recovery compared the log IDs of two clusters.
- **Fix:** a recovery leaves out a disk of another cluster that has already seen this one's quorum, if this one has run without it.
- **Rejected:** starting a restored log in an epoch taken from the clock. A mistaken restore on one origin would then outrank the others' intact, newer disks.
- **Limit:** if the old disk returns while no quorum runs, nothing shows which history is later. The recovery refuses and names both sides (`--late`). So it does if that origin runs 0.3.0. Both sides mark their disks, so after the old one is emptied the site needs `recover --accept-data-loss`.
- **Cost:** none.
- **Test:** `H95`, which fails without the fix.

**The remainder is closed by the [cluster identity](../cluster-identity.md).** The restored log has a later replacement epoch, so no quorum needs to have been seen. The rule above and its file are deleted.
