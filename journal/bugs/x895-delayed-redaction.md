# X895: a delayed redaction brought taken-down content back

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** a store that ignores `If-Match` applied the PUT of one takedown after that of the next in the same pack. That content stayed for `store.deletion_delay`, with a healthy `status`.
- **Cause:** the pack was read back only once, right after the PUT.
- **Fix:** it is read again one `publishing.audit_interval` after each write, and by each new collector. A request that is delayed for longer is not noticed, as with the sweep of failed uploads.
- **Cost:** one more round and one more read for each redaction.
- **Test:** `scripts/test-regressions X895`.
