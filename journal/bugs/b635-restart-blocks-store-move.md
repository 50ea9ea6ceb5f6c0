# B635: a restart delays `store move local` by an hour (open)

- **Found by:** an independent test (a model).
- **Symptom:** the move keeps waiting for a response that has ended, if its file expired after a restart in place.
- **Cause:** it waits for all held blobs, and a restart's pins are held for `drain_timeout`.
- **Untried remedy:** copy held blobs instead of waiting for them.
- **Test:** `scripts/test-regressions B635`, an expected failure.
