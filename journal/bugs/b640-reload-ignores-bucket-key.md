# B640: `reload` ignores a changed bucket secret (open)

- **Found by:** an independent test (a model).
- **Symptom:** it prints "reloaded" and keeps the former secret, so retiring that secret cuts all origins off from the bucket.
- **Cause:** it compares the configuration's tables, not the files that they name.
- **Untried remedy:** read the secret again at a reload.
- **Test:** `scripts/test-regressions B640`, an expected failure.
