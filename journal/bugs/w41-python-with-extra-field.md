# W41: Python with one more field accepted a prefix

- **Found by:** the answers tester (a model).
- **Symptom:** urllib with a borrowed agent and its own `Accept-Encoding`, and `http.client` with `Want-Digest`, got `Content-Length`.
- **Cause:** The exceptions of W27 and W30 overrode Python's order.
- **Fix:** Neither applies if the fields start or end as Python's libraries arrange them.
- **Cost:** None.
- **Test:** `scripts/test-regressions W41`, which fails without the fix.
- **Changed test:** the comparison with nginx imitated curl with exactly urllib's fields. It now sends curl's own, with `Accept`, and
  still requires the length.
