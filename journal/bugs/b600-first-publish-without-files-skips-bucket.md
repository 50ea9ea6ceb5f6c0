# B600: a first publish without files keeps a site off its bucket (open)

- **Found by:** an independent test (a model).
- **Symptom:** a site with `[store]` whose first publish had only directories and symlinks stored all later content on local disks. Only `store status` showed that.
- **Cause:** the bucket is adopted only by an upload at generation 0.
- **Untried remedy:** adopt it at the first upload of a site that has no blob.
- **Test:** `scripts/test-regressions B600`, an expected failure.
