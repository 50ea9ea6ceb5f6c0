# L57: `rollback` reverted two archives that only the catalog knew

- **Found by:** the retention tester (a model).
- **Symptom:** without `--prefix`, it reverted two archives whose own publishes had expired.
- **Cause:** the command derived its own list of archives from the retained generations.
- **Fix:** it asks for the catalog's list, unless its origin runs 0.3.0.
- **Cost:** a rollback needs `--prefix` for as long as enclosing jobs change a former archive.
- **Test:** `L57`, which fails without the fix.
