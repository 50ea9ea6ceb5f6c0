# B77: `restore` made a revoked origin a member

- **Found by:** the procedures tester (a model). Release 0.3.0 fails too.
- **Symptom:** if `origins` still listed an origin that the backup had revoked, it became a member, and sometimes the site never served.
- **Cause:** only the names of `--revoke` were compared with `origins`.
- **Fix:** `restore` refuses, and names the origin.
- **Cost:** none.
- **Test:** `B77`, which fails without the fix.
