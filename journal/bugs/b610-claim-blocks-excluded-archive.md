# B610: a claim covers the archives that its publish excludes

- **Found by:** an independent test (a model).
- **Symptom:** publishes of /pub/pypi wait for the whole attempt of `publish --prefix /pub --delete --exclude /pypi`.
- **Cause:** `publisher/src/claim.rs` claims the prefix without its uncompared paths.
- **Fix:** from catalog format 8 a claim has its command's uncompared paths, which neither block a publish nor queue a claim.
- **Cost:** a new command and route, and up to 4 KiB for each claim.
- **Test:** `scripts/test-regressions B610`.
