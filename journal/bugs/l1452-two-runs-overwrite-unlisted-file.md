# L1452: after one failed publish, rsync's list without marks overwrites unlisted files

- **Found by:** a test of the fix of [W1070](w1070-unmarked-list-writes-recent-local-file.md) (a model). Release 0.5.0 has it too.
- **Symptom:** the list then has two runs, and both update the index. The job replaces every file that another directory has published at one of its paths, and exits with 0.
- **Cause:** a file that is updated and then replaced may have had hard links (W512), and every published file counted as one.
- **Fix:** only the files that the site has with the same content count, unless the list has also linked the replaced file.
- **Cost:** one request for such a list.
- **Test:** `scripts/test-regressions L1452 W512`.
