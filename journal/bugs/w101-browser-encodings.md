# W101: requests accepted a prefix if its program offered zstd

- **Found by:** an independent test (a model).
- **Cause:** an `Accept-Encoding` that ends with zstd was taken as proof of urllib3 2, so the response had only `Content-Length`. But programs
  copy `gzip, deflate, br, zstd` from browsers, also on urllib3 1, which accepts a short body. Release 0.4.0 sent chunks.
- **Fix:** only `gzip, deflate, zstd`, which no browser sends, and only from requests 2.30 on, the first that supports urllib3 2.
- **Cost:** requests with both brotli and zstd gets no `Content-Length`, as in 0.4.0.
- **Not covered:** a program that sets exactly that value, which became [W611](w611-requests-with-zstd-accepts-prefix.md).
- **Test:** `tests/regressions/clients/test_requests_with_browser_encodings_accepts_prefix.py`.
