# B621: paging through a large directory is quadratic (open)

- **Found by:** an independent test (a model).
- **Symptom:** with a million files in one directory, `diff`, `remove` and `rollback` took 22 to 42 s, and `ls` took 2 s.
- **Cause:** each page in `state/tree.rs` iterates from the directory's first entry.
- **Untried remedy:** seek to the page's start, as `iter_children` does.
- **Test:** `scripts/test-regressions B621`, an expected failure.
