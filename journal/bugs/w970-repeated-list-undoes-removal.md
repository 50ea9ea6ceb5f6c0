# W970: a list that repeats undone paths brings back what `remove` has withdrawn since

- **Found by:** an independent test (a model) of the fix of [W761](w761-plain-list-does-not-repeat-lost-lists.md), before its release.
- **Symptom:** after a restore or a released rollback, the operator removes a file or a directory. The next `--files-from` publishes the file again, or the undone files of that directory.
- **Cause:** every absent path counted as unchanged since the restore or the rollback.
- **Fix:** a path is not repeated if the site had it or a parent then, and has removed or replaced that since. Rollbacks are examined newest first, so that a second one is not taken for a removal.
- **Cost:** the two lookups also name the parents. A path that was published and removed again between the restore and the next list is still repeated, as in [W972](w972-repeated-list-undoes-lost-removal.md).
- **Test:** `scripts/test-regressions W970`.
