# H613: a stalled origin answers 200 for a file that no origin has (open)

- **Found by:** an independent test (a model).
- **Symptom:** with one hanging read, requests for a lifted and deleted file got 200 and a reset instead of 503.
- **Cause:** `split_results` in `relay/lookup.rs` takes a diverted lookup for proof that the blob exists.
- **Untried remedy:** ask the peers before sending the head, as for a blob that is absent.
- **Test:** `scripts/test-regressions H613`, an expected failure.
