# H270: a site that had left its bucket could never move to another

- **Found by:** an independent test (a model), from reading the code.
- **Symptom:** after `store move local` and a change of `store.url`, `store move bucket` failed with "is not this site's bucket".
- **Cause:** the catalog kept the first marker's name for ever.
- **Fix:** a move writes a new marker if the site is local and records no object.
- **Test:** `scripts/test-regressions H270`.
