# X47: a revoked administrator could recover a restored site

- **Found by:** the tester of earlier fixes (a model). Release 0.3.0 fails too.
- **Symptom:** until a restored site's first quorum, a credential that the backup or `restore --revoke` had revoked could run `recover`.
- **Cause:** the list with which an origin answers the others (X42) missed a snapshot that had been loaded before its task subscribed.
- **Fix:** the task reads the current state first.
- **Wrong guess:** that `restore` had to write the `revoked` file. Doing so hid the race and caused B81.
- **Cost:** none.
- **Test:** `X47`, which fails without the fix if the snapshot loads first.
