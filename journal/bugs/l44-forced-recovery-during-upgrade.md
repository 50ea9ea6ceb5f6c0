# L44: A forced recovery during the upgrade reused generation numbers

- **Found by:** a model that read [L17's fix](l17-generation-numbers-repeat.md); another reproduced it. The runbooks tester (a model) found it too, as L47.
- **Symptom:** after `recover --without ... --accept-data-loss` in catalog format 3, a publish got the number of a lost one. A job with that
  `--if-generation` then undid it.
- **Cause:** numbers are skipped only from format 4. The lost origins stay members, so the leader could not raise the format until they were removed.
- **Fix:** the recovery raises the format before its first election, as a second `bootstrap` does, and asks only the origins that take part. It
  refuses, before it stops anything, if one of those runs an older release.
- **Cost:** such a recovery needs this release on every running origin, and a lost origin needs it to return. An origin of release 0.3.0 that
  coordinates the recovery still behaves as that release did.
- **Test:** `L44`, which fails without the fix.
