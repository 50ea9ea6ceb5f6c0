# W972: after a restore, a list publishes a file whose `remove` or `takedown` was lost too (open)

- **Found by:** an independent test (a model) of the fix of [W761](w761-plain-list-does-not-repeat-lost-lists.md), before its release. In release 0.5.0, only a full publish does this.
- **Symptom:** a file is listed and withdrawn, both after the backup, and stays in the directory. After the restore, the next `--files-from` makes it public. The withdrawal cannot be repeated before that, because the site lacks the path.
- **Cause:** the log of lists has the write, and nothing has the withdrawal. The same holds for a lost rollback.
- **Why it stays:** the directory, the log and the restored site are the same as without the withdrawal. Recording it in the log would help only if the same user ran it on the job's host. Repeating nothing is W761.
- **Remedy:** delete withdrawn files from the directory, which a full publish needs too.
- **Test:** `scripts/test-regressions W972`, an expected failure.
