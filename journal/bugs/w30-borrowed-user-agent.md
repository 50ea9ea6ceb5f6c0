# W30: Python with another client's `User-Agent` accepted a prefix

- **Found by:** the packages tester (a model).
- **Symptom:** urllib as `Wget/`, `curl/` or `nodeenv/` exited 0 after a cut.
- **Cause:** W17's fix let eleven more names override every match of the fields' order.
- **Fix:** Those names override only a partial match, and never `http.client`'s own `Accept-Encoding: identity`.
- **Cost:** None.
- **Test:** `scripts/test-regressions W30`, which fails without the fix.
