# X747: the objects of publishes that a restore has lost are never deleted (open)

- **Found by:** a model that read the manual, which lists it as a limit.
- **Symptom:** content that was published after the backup stays in the bucket, also if it is published again and taken down.
- **Cause:** only the lost catalog knew what those objects hold, and the sweep of orphans lists only the current cluster epoch.
- **Rejected on paper:** sweep the earlier epochs of the cluster's ID after `store resume-collection`. Release 0.5.0 lets a full backup become a second site with the same ID and prefix
  but a marker of its own, which fences nothing. That site's sweep would delete all content of the first. A safe sweep needs the epoch of the backup, which a suspension overwrites, and a
  record of when the delay began and of how far the listing has come.
- **Test:** `scripts/test-regressions X747`, an expected failure.
