# H602: slow uploads to a bucket exclude other publishers (open)

- **Found by:** an independent test (a model).
- **Symptom:** two large publishes over 16 Mbit/s made another credential's publish of 20 MiB fail at all three origins for lack of upload memory.
- **Cause:** `bucket/uploads.rs` reserves a whole pack from one pool as soon as its header arrives.
- **Untried remedy:** give each credential a share of the pool, or reserve bytes as they arrive.
- **Test:** `scripts/test-regressions H602`, an expected failure.
