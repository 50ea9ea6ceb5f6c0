# B46: Some takedowns that release 0.3.0 lifted count as lost files

- **Found by:** the copies tester (a model). Release 0.3.0 fails too.
- **Symptom:** `backup` and `restore` exit with 1 and name a file that was lifted and not published again. Nothing else is lost.
- **Cause:** H70's fix reads earlier lifts from their generations' descriptions, which keep 15 hashes, and did so only when the catalog moved to format 5.
- **Fix:** `backup` and `restore` read the descriptions of a catalog in an earlier format too. There is no cost.
- **No fix is possible** for the further hashes of one command. The catalog keeps only their count, and any of them may have been published again.
  So a site that lacks a lifted file equals one that has really lost a file, which BAK-3 requires `backup` to report.
- **Test:** `B46`: `--early-backup` fails without the fix, and the other case is expected to fail.
