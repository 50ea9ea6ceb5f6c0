# L800: `publish` of 0.4.0 confirmed a file with one copy

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** with a file gone from two disks of three, that release's command exited with 0 and uploaded nothing. It also kept its weaker rule for `--if-generation`.
- **Cause:** it names no directories, so only the blobs that the asked origin lacks are [counted](../copy-counting.md).
- **Fix:** release 0.4.0 is [refused](../../docs/protocol.md#releases) with the upgrade step, and the fallbacks for its origins are deleted. No request states its release, so origins answer 410 on four routes
  that its `publish`, `rollback`, `--delete-after` and `--if-generation` need. After 404 those commands would use their own fallbacks.
- **Rejected:** refusing `capabilities`, `takedowns`, `provenances` or `begin-scoped`, each of which 0.5.0 needs too. `lost` is the only route of every such publish that 0.5.0 can do without.
- **Cost:** a site of 0.4.0 upgrades through 0.5.0, or with all nodes stopped. `export` of 0.5.0 no longer learns which files are lost, so with a lost file it can fail before it has written the others.
- **Test:** `scripts/test-regressions L800`. The cases of other bugs that ran 0.4.0 beside this release now run 0.5.0 there, or keep catalog format 6 with a stopped origin.
