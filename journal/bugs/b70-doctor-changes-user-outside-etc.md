# B70: `doctor` changed its user for files outside `etc`

- **Found by:** the tester of earlier fixes (a model). It was a regression from 1a3e4ea.
- **Symptom:** as root, it could not read `splitkey/edge/edge.toml` in a private directory.
- **Cause:** it compared only the last two directories with the package's.
- **Fix:** it compares `etc/splitkey/ROLE`.
- **Cost:** none.
- **Test:** `B70`, which fails without the fix.
