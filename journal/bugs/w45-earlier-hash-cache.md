# W45: W10's wrong hashes survived the upgrade

- **Found by:** the upgrades tester (a model).
- **Symptom:** a path kept another file's content, and each publish wrote nothing.
- **Cause:** release 0.3.0 had cached one file's hash under both paths' keys, and W10's fix read the same cache.
- **Fix:** the cache has version 2, and ignores version 1.
- **Rejected:** reading only the files that share an inode number again. The other file may have changed or gone since.
- **Cost:** the first publish of each directory after the upgrade reads every file. The old cache stays until it is deleted.
- **Test:** `W45`, which fails without the fix.
