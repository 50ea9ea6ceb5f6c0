# B602: an error inside status 200 counted as an empty listing

- **Found by:** an independent test (a model).
- **Symptom:** the objects of a failed upload stayed for good.
- **Cause:** `object_store` takes any XML document without a continuation token for the last page.
- **Fix:** a layer below the library rejects a reply unless it is a `ListBucketResult` that is complete or has a token. The scrub and `publish s3://` use it too.
- **Cost:** each page is parsed twice.
- **Test:** `scripts/test-regressions B602`.
