# B607: a nested archive's thinning hides the outer one's generations

- **Found by:** an independent test (a model).
- **Symptom:** `diff`, `ls` and `export` refuse a generation that `history` lists for the outer archive.
- **Cause:** `admin/queries.rs` needs that generation of every nested archive, even for one directory.
- **Fix:** after that refusal, `ls` and `diff` list the rest and name the archives that they leave out. `export` still refuses, because its tree would be incomplete, and `--update` would delete those files.
- **Cost:** two more requests in that case.
- **Test:** `scripts/test-regressions B607`.
