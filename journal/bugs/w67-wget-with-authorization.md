# W67: W66's fix missed a wget with credentials

- **Found by:** the notices tester (a model).
- **Symptom:** it exited with 0 after a cut, as in W54.
- **Cause:** wget puts `Authorization` between the fields that had to be adjacent.
- **Fix:** that field is skipped, like `Host`.
- **Cost:** none.
- **Test:** `W67`, which fails without the fix.
