# B1411: `status` does not say that full disks block publishing

- **Found by:** an independent test (a model).
- **Symptom:** with two full origins of three, every publish of new content failed, and `status` had only warnings about space. Its advice to withdraw content freed nothing, because retained generations keep the files.
- **Cause:** the origins reported only that space was low, which starts at twice the reserve.
- **Fix:** a new route says whether an origin is at its reserve. If the others are no majority, the problem is `publishing_blocked`. The advice names the retention keys.
- **Cost:** one more request to each origin for each `status`.
- **Test:** `scripts/test-regressions B1411`.
