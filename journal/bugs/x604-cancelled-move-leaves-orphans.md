# X604: what a cancelled move had written stayed for good

- **Found by:** an independent test (a model).
- **Symptom:** unrecorded objects stayed after `store move local`, even after their takedown. A complete move could leave some too.
- **Cause:** collection ended with the last recorded object, whatever epochs were unswept.
- **Fix:** it goes on until the epochs of the last uploads are swept, and then records that by an `epoch_time` of 0. `store status` says so meanwhile.
- **Cost:** `[store]` should stay for about four `publishing.audit_interval` more. The record counts as a change of phase, so each origin lists its store once.
- **Test:** `scripts/test-regressions X604`.
