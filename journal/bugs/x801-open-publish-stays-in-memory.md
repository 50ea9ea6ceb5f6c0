# X801: an open publish takes memory without regard to the cache's size (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** a publish of 2 million paths raised an origin's peak memory by 1.5 GiB with a catalog cache of 16 MiB. One credential may stage 25 million.
- **Cause:** a draft's changes stay in memory until its commit, and a start stages them again.
- **Failed attempt:** a build that dropped each batch after applying it, which is the most that storing batches on disk could save. The peak still rose by 940 MiB, and the case allows 366.
  So the draft's tree and the commit take most of it. The build could not have been kept either, since snapshots rebuild a draft from its batches.
- **Untried remedy:** keep drafts in pages, which needs the symlink maps in pages first. A lower `max_staged_paths` would refuse imports that work today.
- **Test:** `scripts/test-regressions --manual X801`, an expected failure.
