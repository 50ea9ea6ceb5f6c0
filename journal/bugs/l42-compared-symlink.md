# L42: A delayed job undid a confirmed symlink

- **Found by:** the archives tester (a model).
- **Symptom:** it moved a symlink that a later publish without changes had compared. The path had once been an archive.
- **Cause:** [H65's fix](h65-confirmations-starve-publish.md) took every archive that is no directory of the source for uncompared.
- **Fix:** an archive at or below a file or a symlink of the source counts as compared.
- **Cost:** none.
- **Test:** `L42`, which fails without the fix.
