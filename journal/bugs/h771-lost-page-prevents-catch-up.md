# H771: with one page lost everywhere, an empty origin never caught up

- **Found by:** a review of the fix of L612 (a model).
- **Symptom:** an origin with a new disk answered 503 for every path, once the others had purged their logs.
- **Cause:** each transfer of the snapshot failed at that page.
- **Fix:** the sender has an empty record for a page that its last repair found nowhere. The receiver lists that page as unreadable, and so asks every origin for it.
  A backup, and an origin that is leaving a damaged store, still refuse such a state.
- **Test:** `H771`, and `pull_omits_only_pages_that_are_known_to_be_lost`.
