# L61: an abandoned restore superseded the running site

- **Found by:** the tester of earlier fixes (a model). It was a regression from H95's fix.
- **Symptom:** an operator restored a backup on one origin, stopped it, and continued with the two intact ones. After a crash of all three, the restored origin led alone and served the backup's content.
- **Cause:** H95's rule took a damaged disk as proof that its origin had seen the other cluster's quorum. Without a quorum both sides of a divergence mark their disks, so the last origin to do so won.
- **Fix:** a disk is superseded only if a majority of its own voters have intact disks of the other cluster. Its cluster cannot have committed anything since those disks were replaced.
- **Rejected:** requiring that only one cluster has run without the other. A site that continues after one origin's death keeps that origin in its membership, so it would still have been superseded.
- **Cost:** H95 returns for the disk of a restore that ran on a minority of the origins: after a crash of all origins the recovery refuses, as in release 0.3.0.
- **Test:** `cases/l61.txt`, which fails without the fix.
