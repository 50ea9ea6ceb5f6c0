# B101: an OCI image index had a manifest's type

- **Found by:** an independent test.
- **Cause:** the guide's settings gave every file below `manifests/` one `Content-Type`.
- **Fix and cost:** see [Recognizing a client once](../client-capabilities.md#media-types-of-a-registry).
- **Test:** `tests/regressions/clients/test_oci_index_media_type.py`.
