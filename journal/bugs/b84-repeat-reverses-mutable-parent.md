# B84: a repeated publish undid a later `--mutable` of a parent

- **Found by:** the snapshots tester (a model). It was a regression from L60's fix that B78's had left.
- **Symptom:** a repeat with `--if-generation` made a prefix immutable, although another job had since confirmed `--mutable` for its parent.
- **Cause:** an option that was already in effect for a parent of `--prefix` was not recorded. `--immutable` for a sibling reverses `--mutable` without overlapping `--prefix`.
- **Fix:** `--mutable` is always recorded.
- **Cost:** L60 remains for `--mutable`, as in release 0.3.0.
- **Test:** `B84`, which fails without the fix.
