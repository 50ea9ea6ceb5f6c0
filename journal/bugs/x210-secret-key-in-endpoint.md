# X210: a secret key in the endpoint's URL was logged

- **Found by:** an independent test (a model), from the source of `object_store`.
- **Cause:** some S3 clients take `https://KEY:SECRET@HOST`. The library ignores that key, and quotes the URL in each error, which origins log and `status` shows.
- **Fix:** an endpoint with `@` is refused, in a message that does not quote it.
- **Another form:** `publish s3://KEY:SECRET@BUCKET` was refused in a message that quoted the key. It no longer does.
- **Test:** `scripts/test-regressions X210`.
