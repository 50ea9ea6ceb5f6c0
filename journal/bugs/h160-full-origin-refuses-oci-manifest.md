# H160: an origin that lacked an OCI manifest answered 503

- **Found by:** an independent test (a model).
- **Cause:** `oci_manifests` needs the content for `Content-Type`. The lookup asked the other origins whether they have the blob, but read
  content only from the disk. An origin with a full disk therefore served an image's layers, and never its manifest.
- **Fix:** that lookup reads the content from the other origins too. Lookups for a push do not, because their response need not wait.
- **Test:** `tests/regressions/clients/test_full_origin_refuses_oci_manifest.py`.
