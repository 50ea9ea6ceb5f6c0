# H627: an origin without file descriptors cuts every download (open)

- **Found by:** an independent test (a model).
- **Symptom:** at its limit of open files, an origin answered 200 and cut each body, and the retries reached the same origin, although two others were idle.
- **Cause:** `blob_store/remote.rs` repeats a read elsewhere only for a missing or corrupt blob, and cuts do not move an edge's clients.
- **Untried remedy:** repeat reads after I/O errors too, and stop accepting connections while opens fail.
- **Test:** `scripts/test-regressions H627`, an expected failure.
