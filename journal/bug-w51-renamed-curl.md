# W51: `curl -z` with another `User-Agent` kept the old version

- **Found by:** the archives tester (a model).
- **Symptom:** [W49](bug-w49-curl-discards-new-version.md) remained with `--user-agent`.
- **Cause:** curl was recognized only by that field.
- **Fix:** `Accept: */*` counts too, unless the request is recognized as that of wget, a browser, a proxy, Python or Java.
- **Cost:** other such clients also get no `Last-Modified` for a date in that interval.
- **Test:** `cases/w51.txt`, which fails without the fix.

The scopes tester (a model) found that curl with both `-A` and its own `Accept` still keeps the old version.
