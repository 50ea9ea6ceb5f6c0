# X801: an open publish takes memory without regard to the cache's size (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** a publish of 2 million paths raised an origin's peak memory by 1.5 GiB with a catalog cache of 16 MiB. One credential may stage 25 million.
- **Cause:** a draft's changes stay in memory until its commit, and a start stages them again.
- **Untried remedy:** keep drafts in pages, or derive the default of `max_staged_paths` from a memory budget.
- **Test:** `scripts/test-regressions --manual X801`, an expected failure.
