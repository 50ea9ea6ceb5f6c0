# W512: a list of several rsync runs can miss a change of a hard-linked file

- **Found by:** an independent test (a model): step 68 of `change-lists` with seed 614, the only failure in 800 random lists. Release 0.4.0 has no such lists.
- **Symptom:** one rsync run changes a file's mode, or rewrites it with `--inplace`, and lists one of its hard links. A later run deletes or replaces that link before the list is published.
  The publish exits with 0, and the other links keep their earlier content, or stay public although they are private. A full publish corrects them.
- **Cause:** `implied_paths.rs` finds the other links by the inode of the listed path, which no longer has it.
- **Fix:** if an updated file is listed again as deleted or replaced, every file of the source is compared.
  Selecting only files with several links is not enough, because one link may remain.
- **Cost:** a list that has one index in two runs takes as long as a full publish, because it does not say whether rsync wrote in place. Refusing it would stop the job until an operator came.
- **Second test** (a model): 864 random lists of several runs matched a full publish; 5 of 227 differed before the fix. It found that the added files overrode `--remove-from`, so they now leave out removed paths.
  Such a publish also fails, visibly, at a changed immutable file that is not listed, or at an overlong path in an excluded directory.
- **Test:** `scripts/test-regressions W512`.
