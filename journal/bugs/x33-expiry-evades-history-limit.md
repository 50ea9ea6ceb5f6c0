# X33: `--delete-after` evaded the limits on former contents

- **Found by:** the formats tester (a model).
- **Symptom:** a publisher removed any number of paths and symlinks without a refusal.
- **Cause:** the leader's removal was charged to the leader.
- **Fix:** a path is charged when it gets its expiry time.
- **Cost:** a file that returns before it expires stays charged.
- **Test:** `X33`.
