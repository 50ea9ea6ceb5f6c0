# L43: `backup` accepted a reverted site once its number had expired

- **Found by:** the archives tester (a model).
- **Symptom:** the scheduled backup erased the only copy of a file's latest version.
- **Cause:** any record of a replacement counted as a later one, also one from before the disk's snapshot.
- **Fix:** it refuses a site at which one of the backup's paths has an older node.
- **Limit:** a reverted site passes if each path that differs has been written since, or is absent and has ever been removed.
- **Cost:** none.
- **Test:** `cases/l43.txt`, which fails without the fix.
