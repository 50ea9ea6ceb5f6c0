# W1122: the rsync job without marks repeated its writes below a removed directory

- **Found by:** an independent test (a model), before the release.
- **Symptom:** a rollback or a restore undid the job's new files. A command then removed their directory, or replaced it by a file. The next run published the directory and those files again.
- **Cause:** it looked for later changes only at each undone path, which was absent before and after. [W970](w970-repeated-list-undoes-removal.md) was the same mistake in plain lists.
- **Fix:** it also compares the paths' ancestors, and omits a path if one has been removed or replaced.
- **Cost:** the ancestors' entries in two requests, after a rollback or a restore.
- **Test:** `scripts/test-regressions W1122`.
