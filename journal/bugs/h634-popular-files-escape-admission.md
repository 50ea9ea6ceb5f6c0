# H634: popular files are admitted however far the fill lags (open)

- **Found by:** an independent test (a model).
- **Symptom:** after two of three edges died, over 80% of the requests were admitted, and downloads of 0.1 s stalled for 12 s.
- **Cause:** a blob that was admitted in the last 2 s is exempt from the check of the fill's delay, and each admission renews that.
- **Untried remedy:** exempt a blob only after its bytes were delivered, and not while the origin fills it.
- **Test:** `scripts/test-regressions H634`, an expected failure.
