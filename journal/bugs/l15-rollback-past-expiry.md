# L15: `rollback` restored expiry times that had passed

- **Found by:** the publishing tester (a model).
- **Symptom:** the restored paths vanished within 2 s.
- **Cause:** entries were restored unchanged.
- **Fix:** a time that has passed is dropped. The next deleting publish that omits the path withdraws it.
- **Cost:** none.
- **Test:** `retention/test_rollback_restores_past_expiry.py`.
