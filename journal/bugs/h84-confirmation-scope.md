# H84: Two more jobs conflicted with unrelated confirmations

- **Found by:** the archives tester (a model).
- **Symptom:** [H65](h65-confirmations-starve-publish.md) remained for a job that adds an immutable prefix, and for one that adds a
  name to a directory whose contents the frequent job excludes, as with `/debian/**`.
- **Cause:** any change of immutable prefixes or holds conflicted. A confirmation names only published paths.
- **Fix:** such a change conflicts only if it overlaps a compared path.
- **The second job** seemed to need patterns in the catalog. Instead, the publisher records `/debian` for `/debian/**`. It has compared that
  directory's own entry, so it also records a child, whose parent the catalog already counts as compared.
- **Cost:** one more log entry for an unchanged publish with such a pattern.
- **Test:** `H84`, which fails without the fix.
