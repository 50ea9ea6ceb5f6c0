# W761: `--files-from` does not bring back what a restore has undone

- **Found by:** the fix of [W618](w618-list-after-rollback-loses-files.md).
- **Symptom:** the next list exits with 0 and a warning. Its index can name files of earlier lists that the site has lost.
- **Cause:** the list does not name them, and the restored site has no record of them.
- **Fix:** each confirmed list is appended to a log in the cache directory, with its generation number. The origin names the numbers that a restore has skipped. The first list after it adds the paths
  whose last record is a write with such a number, unless another command has written them since the restore. The source decides, as for any listed path.
- **Rejected:** comparing the whole directory, because a list can be all that its user allows to be published. Repeating the lost removals, whose sum can stop the job at the deletion guard.
- **Cost:** one append for each list, without a sync, and two files of about 32 MiB at most for each prefix. The log is read only after a loss of history. Like the backup, it cannot know of a lost `remove`.
  The warning stays, for full publishes and the lists of other hosts. A rollback without a hold is [W907](w907-plain-list-after-rollback-without-hold.md).
- **Test:** `scripts/test-regressions W761`.
