# W46: urllib with `Accept` accepted a prefix

- **Found by:** the budgets tester (a model).
- **Symptom:** with `Accept` and `Accept-Encoding`, and wget's `User-Agent` or `Want-Digest`, it got `Content-Length` and missed a cut.
- **Cause:** the exception for curl's fields applied to every `User-Agent`.
- **Fix:** it applies only to `curl/`.
- **Limit:** urllib with all of curl's fields, its name included, sends the same request as curl.
- **Cost:** other clients with `Host` first and `Connection: close` last lose `Content-Length`.
- **Test:** `W46`, which fails without the fix.

## Still open

`test_unrecognized_python_accepts_prefix.py --curl` shows the limit as an expected failure.
