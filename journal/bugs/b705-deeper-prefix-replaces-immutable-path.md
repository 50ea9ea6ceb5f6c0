# B705: a deeper `--prefix` turns a removed immutable file into a directory

- **Found by:** an independent test (a model), on release 0.5.0.
- **Symptom:** the immutable file `/repo/pool/tool` is removed. `publish --prefix /repo/pool/tool/v2` exits with 0, and the file's URL then redirects to a listing (PUB-12).
  The same tree is refused at `--prefix /repo`.
- **Cause:** `Draft::put_entry` checks only the path of the change. `Directory::set_node` creates the missing parents without `check_replacement`.
- **Fix:** from catalog format 8, staging checks the parents that a change creates. A batch that format 7 has accepted is not checked again, or origins could diverge.
- **Cost:** one lookup for each written path, on a site with immutable prefixes.
- **Test:** `scripts/test-regressions B705`.
