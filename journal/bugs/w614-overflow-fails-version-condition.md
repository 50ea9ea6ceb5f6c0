# W614: `overflow_redirect` turns a current `If-Match` into 412

- **Found by:** an independent test (a model).
- **Symptom:** a client that resumed an immutable file with the site's tag was redirected to a server with other tags, which told it that the file had changed.
- **Cause:** the redirect is meant for requests that any copy of the file answers correctly, but did not exclude `If-Match` and `If-Unmodified-Since`.
- **Fix:** it excludes both. `If-Range` is still redirected: the other server then sends the whole file, which is a right answer.
- **Cost:** such a request gets 503 while the budget is used up.
- **Test:** `W614`.
