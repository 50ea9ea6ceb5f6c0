# W1120: the rsync job without marks published a newly public directory without its files

- **Found by:** an independent test (a model), before the release.
- **Symptom:** a private directory arrived in a run whose publish failed. The operator ran a full publish and deleted the list. When the directory became public, the job exited with 0 and its files got 404. Release 0.5.0 published them.
- **Cause:** the fix of [W905](w905-unmarked-list-writes-unlisted-paths.md) trusted the cache's record of the private directories, which only that job updates, and ignored rsync's line for the new mode.
- **Fix:** a directory with a listed new mode counts as formerly private, as in release 0.5.0.
- **Cost:** a new mode of a directory that `remove` has withdrawn publishes its files again, also as in 0.5.0.
- **Test:** `scripts/test-regressions W1120`.
