# B607: a nested archive's thinning hides the outer one's generations (open)

- **Found by:** an independent test (a model).
- **Symptom:** `diff`, `ls` and `export` refuse a generation that `history` lists for the outer archive.
- **Cause:** `admin/queries.rs` needs that generation of every nested archive, even for one directory.
- **Untried remedy:** leave out and name the nested archives that lack it.
- **Test:** `scripts/test-regressions B607`, an expected failure.
