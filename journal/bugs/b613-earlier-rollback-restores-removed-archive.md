# B613: `rollback` of 0.4.0 restores a removed nested archive (open)

- **Found by:** an independent test (a model).
- **Symptom:** against a newer origin, it exits with 0 and serves the withdrawn files again, even with `--nested-archives keep`.
- **Cause:** `get_archives` no longer lists ended archives, which that command learns nowhere else.
- **Untried remedy:** refuse commands of 0.4.0.
- **Test:** `scripts/test-regressions B613`, an expected failure.
