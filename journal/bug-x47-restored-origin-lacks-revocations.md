# X47: a revoked administrator could recover a restored site

- **Found by:** the tester of earlier fixes (a model). Release 0.3.0 fails too.
- **Symptom:** until a restored site's first quorum, a credential that the backup or `restore --revoke` had revoked could run `recover`.
- **Cause:** without a quorum an origin knows only its `revoked` file, which `restore` did not write.
- **Fix:** `restore` writes it before the catalog. The other origins ask this one (X42).
- **Cost:** none.
- **Test:** `cases/x47.txt`, which fails without the fix.
