# W972: after a restore, a list published a file whose `remove` or `takedown` was lost too

- **Found by:** an independent test (a model) of the fix of [W761](w761-plain-list-does-not-repeat-lost-lists.md), before its release. In release 0.5.0, only a full publish does this.
- **Symptom:** a file is listed and withdrawn, both after the backup, and stays in the directory. After the restore, the next `--files-from` made it public, although the operator had repeated the withdrawal as the manual says.
- **Cause:** the log of lists has the write, and the repeated withdrawal failed without a trace, because the site lacked the path.
- **Fix:** while the restored generation is retained, a `remove` or `takedown` of an absent path commits a publication without changes at that path. A list repeats no lost path at or below the absent prefix of such a command.
  That needs no new command or format, and works from any host. The command still exits with 1, so that a misspelt path is noticed.
- **Rejected:** recording the withdrawal in the cache directory, which helps only the job's user on the job's host. `MarkPrivate`, which a commit without changes does not store.
- **Cost:** two log entries for each absent path, and two requests for the first list after a restore. As with any withdrawal after the backup, the operator must repeat it; if a list comes first, the path exists and the command works as usual.
- **Test:** `scripts/test-regressions W972`.
