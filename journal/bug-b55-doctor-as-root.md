# B55: `doctor` as root passed files that the node cannot use

- **Found by:** the runbooks tester (a model).
- **Symptom:** a key or a data directory that belonged to root passed, and the next start failed.
- **Cause:** it tested the caller's access.
- **Fix:** as root, it becomes the package's user that owns the configuration.
- **Rejected:** becoming any owner. A node that root runs from another user's directory would fail the check.
- **Cost:** none.
- **Test:** `cases/b55.txt`, which fails without the fix.
