# H90: a publish that only deletes failed with one origin full and one down

- **Found by:** the copies tester (a model).
- **Symptom:** `publish --delete` exited with 1, and the file stayed public. `remove` makes no such check.
- **Cause:** the first fix of [L38](l38-rerun-confirms-single-copy.md) required a majority for an unchanged file that one voter could not fetch. With a
  silent voter, a confirmed file looked like one whose repeated upload had failed. A full origin also named as lost whatever it could not store.
- **Fix:** the catalog records repeated uploads; see L38. An origin names a blob as lost only if no answering peer has it.
- **Cost:** an origin that lacks blobs asks its peers about them when a publish begins.
- **Test:** `H90`.
