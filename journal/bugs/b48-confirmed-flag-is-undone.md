# B48: A delayed job undid a confirmed `--mutable`

- **Found by:** the scopes tester (a model). Release 0.3.0 passes.
- **Cause:** After H84's fix, a publish without changes conflicted with nothing below an archive that its source lacks, even if an option named a path there.
- **Fix:** A path that overlaps such an option counts as compared.
- **Cost:** None.
- **Test:** `scripts/test-regressions B48`, which fails without the fix.
