# B63: since B55's fix, `doctor` failed a new node

- **Found by:** the successors tester (a model).
- **Symptom:** as the node's user, it could not write into `/var/lib/splitkey`.
- **Cause:** only the unit's first start created the node's directories.
- **Fix:** the package creates them.
- **Cost:** none.
- **Test:** `B63`, which fails without the fix.
