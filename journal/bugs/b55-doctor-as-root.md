# B55: `doctor` as root passed files that the node cannot use

- **Found by:** the runbooks tester (a model).
- **Symptom:** a key or a data directory that belonged to root passed, and the next start failed.
- **Cause:** it tested the caller's access.
- **Fix:** as root, it becomes the user that the package's unit has for that configuration's directory.
- **Failed attempt:** becoming the configuration's owner. The successors tester (a model) showed that root can own that file too (B64).
- **Cost:** none.
- **Test:** `B55`, which fails without the fix.
