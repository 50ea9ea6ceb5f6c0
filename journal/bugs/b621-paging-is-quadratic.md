# B621: paging through a large directory was quadratic

- **Found by:** an independent test (a model).
- **Symptom:** with a million files in one directory, `diff`, `remove` and `rollback` took 22 to 42 s, and `ls` took 2 s.
- **Cause:** each page in `state/tree.rs` iterated from the directory's first entry.
- **Fix:** the comparison of two paged maps seeks to the page's start, at every level of the path. The search for the paths of a blob pages the same way.
- **Cost:** a page reads one path through each map, even where they share it.
- **Test:** `B621`, and the model test of the paged map.
