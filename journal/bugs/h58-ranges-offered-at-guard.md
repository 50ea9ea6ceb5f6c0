# H58: uv failed once the redirect of `/` had had 32 targets

- **Found by:** the answers tester (a model).
- **Symptom:** `HEAD` offered ranges, which then got 412.
- **Cause:** W33's fix examined that history only for requests with `Range`.
- **Fix:** It is part of the one test that decides both.
- **Cost:** None.
- **Test:** `scripts/test-regressions H58`, which fails without the fix.
