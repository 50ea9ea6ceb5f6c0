# L32: `--exclude '/debian/**'` withdrew an inner archive's `.git`

- **Found by:** the runbooks tester (a model).
- **Symptom:** A secret that the inner archive publishes deliberately gave 404 after the outer job ran.
- **Cause:** Another archive's secret was spared only if its parent was excluded.
- **Fix:** It is also spared if the pattern matches the secret itself.
- **Cost:** None.
- **Test:** `scripts/test-regressions L32`, which fails without the fix.
