# B609: an unrelated expiry fails `--if-generation` (open)

- **Found by:** an independent test (a model).
- **Symptom:** two files of /pub expired, and a conditional publish of /pub/docs exited with 3.
- **Cause:** a removal is recorded with its paths' common parent, and the condition compares only prefixes.
- **Untried remedy:** compare the removal's paths.
- **Test:** `scripts/test-regressions B609`, an expected failure.
