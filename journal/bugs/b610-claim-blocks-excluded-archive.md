# B610: a claim covers the archives that its publish excludes (open)

- **Found by:** an independent test (a model).
- **Symptom:** publishes of /pub/pypi wait for the whole attempt of `publish --prefix /pub --delete --exclude /pypi`.
- **Cause:** `publisher/src/claim.rs` claims the prefix without its uncompared paths.
- **Untried remedy:** claim exactly the paths that can conflict.
- **Test:** `scripts/test-regressions B610`, an expected failure.
