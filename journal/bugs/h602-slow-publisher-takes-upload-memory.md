# H602: slow uploads to a bucket excluded other publishers

- **Found by:** an independent test (a model).
- **Symptom:** two large publishes over 16 Mbit/s made another credential's publish of 20 MiB fail at all three origins for lack of upload memory.
- **Cause:** `bucket/uploads.rs` reserved a whole pack from one pool as soon as its header arrived.
- **Fix:** each blob is reserved when it starts to arrive, and released when the bucket has it. A credential may hold at most four times the unused memory (`upload_memory.rs`).
- **Rejected:** either half alone. Shares alone would fail the second slow publish of one credential, and reservations by the blob would not stop 16 slow blobs of 64 MiB.
- **Cost:** the pool has 1.25 GiB instead of 1 ([B1441](b1441-upload-share-fails-second-publish.md)), and each blob takes a lock twice. Publishes of 2,000 and 20,000 small files took 0.3 to 0.4 s and 0.9 to 1.7 s, against 0.4 to 0.6 s and 1.8 to 2.2 s before, on a busy machine.
- **Test:** `scripts/test-regressions H602`; `credentials_that_take_their_shares_leave_memory_for_another`.
