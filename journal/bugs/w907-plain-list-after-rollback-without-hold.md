# W907: `--files-from` does not bring back what a rollback without a hold has undone (open)

- **Found by:** the fix of [W618](w618-list-after-rollback-loses-files.md), as a part of [W761](w761-plain-list-does-not-repeat-lost-lists.md).
- **Symptom:** the next list exits with 0 and a warning. Its index can name rolled-back files.
- **Tried:** adding the reverted paths after every rollback. In a busy archive the next list then published the bad files again within milliseconds, and the case of H350 failed.
- **Why no fix is possible:** the list after a repair of the source and the list of a job that has merely continued are the same command. Only the release of a hold tells them apart.
- **Considered:** repeating only the paths that have changed on disk since the rollback. The good files of the bad run have not, and those are the ones that the index needs. Refusing lists until a full publish, which stops every job of a busy archive at each rollback.
- **Remedy:** `rollback --hold`, or a publish without a list.
- **Test:** `scripts/test-regressions W907`, an expected failure.
