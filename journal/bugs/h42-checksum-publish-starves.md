# H42: `publish --checksum` lost every race

- **Found by:** the runbooks tester (a model).
- **Symptom:** Beside a frequent job it exited 3, because each attempt read the whole tree again.
- **Cause:** L18's fix opened the hasher in each attempt.
- **Fix:** One hasher serves all attempts that have the same root.
- **Cost:** None.
- **Test:** `scripts/test-regressions H42`, which fails without the fix.
