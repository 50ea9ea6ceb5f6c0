# B635: a restart delays `store move local` by an hour

- **Found by:** an independent test (a model).
- **Symptom:** the move keeps waiting for a response that has ended, if its file expired after a restart in place.
- **Cause:** it waits for all held blobs, and a restart's pins are held for `drain_timeout`.
- **Fix:** the move copies the held blobs that the leader lacks, like retained ones. It still waits for a held blob that is taken down, which must not be copied.
- **Cost:** the origins store those blobs until their holds end.
- **Test:** `scripts/test-regressions B635`.
