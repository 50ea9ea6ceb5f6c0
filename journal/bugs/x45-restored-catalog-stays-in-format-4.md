# X45: A restored site recorded no private paths

- **Found by:** the runbooks tester (a model).
- **Symptom:** after the restore of a 0.3.0 backup with one origin down, `rollback` served a file that a publish had withdrawn as private.
- **Cause:** `restore` raises the catalog to format 4, and the absent origin kept it from format 5, which records such paths.
- **Fix and cost:** those of [L44](l44-forced-recovery-during-upgrade.md). The recovery that starts a restored site raises the format too.
- **Test:** `X45`, which fails without the fix.
