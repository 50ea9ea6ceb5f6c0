# X44: an empty `--prefix` meant the whole site

- **Found by:** the runbooks tester (a model).
- **Symptom:** with an unset shell variable, `enroll` granted `/` and `rollback` reverted every archive.
- **Cause:** the empty path parses as the root.
- **Fix:** every argument that is a path of the site is refused if it is empty.
- **Later find:** `enroll --prefix .` and `//` granted `/` too. `enroll` now takes the root only as `/`.
- **Cost:** a script that passes an empty path on purpose needs `/`.
- **Test:** `X44`, which fails without the fix.
