# H613: a stalled origin answered 200 for a file that no origin has

- **Found by:** an independent test (a model).
- **Symptom:** with one hanging read, requests for a lifted and deleted file got 200 and a reset instead of 503.
- **Cause:** `split_results` in `relay/lookup.rs` took a diverted lookup for proof that the blob exists.
- **Fix:** a diverted lookup asks the peers before the head is sent, as for a blob that is absent.
- **Cost:** one round trip to a peer, for a file that the kernel's caches do not show while the disk is stalled.
- **Test:** `scripts/test-regressions H613`.
