# B640: `reload` ignores a changed bucket secret

- **Found by:** an independent test (a model).
- **Symptom:** it prints "reloaded" and keeps the former secret, so retiring that secret cuts all origins off from the bucket.
- **Cause:** it compares the configuration's tables, not the files that they name.
- **Fix:** the process remembers the content of `store.secret_access_key_file` and `store.ca_certificate`, and `reload` names the key as needing a restart. Applying the secret alone was rejected: a rotation also changes `store.access_key_id`, and a restart now tries both first (H653).
- **Cost:** none.
- **Test:** `scripts/test-regressions B640`.
