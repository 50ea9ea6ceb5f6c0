# W610: `publish s3://` misses an overwritten object without an `ETag`

- **Found by:** an independent test (a model).
- **Symptom:** Two writes of one size in one second leave the first content on the site.
- **Cause:** A missing tag counted as an empty one, and the hash was cached at once.
- **Fix:** Such an object's hash is never cached.
- **Cost:** Each publish from such a store downloads every object.
- **Test:** `scripts/test-regressions W610`.
