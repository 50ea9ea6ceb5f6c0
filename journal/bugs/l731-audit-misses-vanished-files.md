# L731: a vanished file of a large site stayed unnoticed for many audits

- **Found by:** a review of the recorded limits (a model).
- **Symptom:** with 10 million files, for up to 13 hours. Release 0.4.0 needed 10 minutes.
- **Cause:** each audit examined one slice of 131,072 blobs.
- **Fix:** an audit takes further slices until it has seen all, for up to a tenth of `publishing.audit_interval`. Each slice reads a new state, so takedowns do not wait longer.
- **Cost:** a site of over 131,072 files spends more time on audits, up to a tenth of one thread.
- **Test:** `scripts/test-regressions L731`.
