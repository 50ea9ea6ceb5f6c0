# H84: Two more jobs conflicted with unrelated confirmations

- **Found by:** the archives tester (a model).
- **Symptom:** [H65](bug-h65-confirmations-starve-publish.md) remained for a job that adds an immutable prefix, and for one that adds a
  name to a directory whose contents the frequent job excludes, as with `/debian/**`.
- **Cause:** any change of immutable prefixes or holds conflicted. A confirmation names only published paths.
- **Fix:** such a change conflicts only if it overlaps a compared path.
- **Open:** the second job. The catalog would have to store and evaluate the patterns. `--exclude /debian` avoids it.
- **Cost:** none.
- **Test:** `cases/h84.txt`, which fails without the fix.
