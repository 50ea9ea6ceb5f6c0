# W973: a list that repeats undone paths publishes an unlisted file in place of their parent

- **Found by:** an independent test (a model) of the fix of [W761](w761-plain-list-does-not-repeat-lost-lists.md), before its release.
- **Symptom:** a lost list has named `notes/a`, and the directory now has an unlisted file or symlink `notes`. The next list publishes it.
- **Cause:** the scan reads each name that leads to a repeated path, and publishes whatever it finds there.
- **Fix:** a path is repeated only if the directory has it, and no symlink leads to it.
- **Cost:** one `lstat` for each component of a repeated path.
- **Test:** `scripts/test-regressions W973`.
