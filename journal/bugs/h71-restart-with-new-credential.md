# H71: `restart` could not replace an origin's expired credential

- **Found by:** the upgrades tester (a model). Release 0.3.0 passes.
- **Symptom:** It was refused with "no origin has a quorum" although the other origins were healthy.
- **Cause:** H51's fix repeats the check of the peers in the old process, which used its own credential.
- **Fix:** That check uses the credential files, as the successor does.
- **Cost:** None.
- **Test:** `scripts/test-regressions H71`, which fails without the fix.
