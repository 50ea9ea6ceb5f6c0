# B46: Some takedowns that release 0.3.0 lifted count as lost files (open)

- **Found by:** the copies tester (a model). Release 0.3.0 fails too.
- **Symptom:** `backup` and `restore` exit with 1 and name a file that was lifted and not published again. Nothing else is lost.
- **Cause:** H70's fix reads earlier lifts from their generations' descriptions, which keep 15 hashes, and only when the catalog moves to format 5.
- **Why it stays:** The catalog has no record of the further hashes. Reading the descriptions in a backup from before the upgrade was not attempted.
- **Test:** tests/regressions/cases/b46.txt, expected to fail.
