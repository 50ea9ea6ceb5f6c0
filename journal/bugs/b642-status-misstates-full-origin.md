# B642: `status` says that a full origin answers 503 (open)

- **Found by:** an independent test (a model).
- **Symptom:** that origin answers 200 from its peers' copies.
- **Cause:** the message predates remote reads.
- **Untried remedy:** correct it.
- **Test:** `scripts/test-regressions B642`, an expected failure.
