# L62: `rollback --delete-after` removed a file of the newer tree early

- **Found by:** the consumers tester (a model). Release 0.3.0 fails too.
- **Symptom:** a package that the newer index named was 404 within seconds of `rollback --delete-after 3days`.
- **Cause:** the target generation had set that path to expire, and the rollback restored that time.
- **Fix:** with that option, a current path gets the later of that time and the one that it would have if the target omitted it.
- **Cost:** none.
- **Test:** `L62`, which fails without the fix.
