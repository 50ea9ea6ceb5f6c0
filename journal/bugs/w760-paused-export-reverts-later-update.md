# W760: a paused `export --update` reverts a later one

- **Found by:** an independent test (a model), by reading.
- **Symptom:** The tree goes back to an earlier generation, with exit code 0.
- **Cause:** The command read the current generation before it locked the directory.
- **Fix:** It reads the generation again under the lock.
- **Cost:** Two requests.
- **Test:** `scripts/test-regressions W760`, which stops the command at its first `fsync`.
