# L11: an origin missed a write error at close

- **Found by:** a reader of the fix for `backup` (a model).
- **Symptom:** with an error injected at `close`, as sshfs reports one, a sole origin confirmed files that it did not have.
- **Cause:** it closed a staged blob unchecked, and synced it through another descriptor.
- **Fix:** it checks the result of `close`. Syncing each written descriptor would have made the syncs of a batch sequential.
- **Cost:** none.
- **Test:** `storage/test_origin_ignores_write_error_at_close.py`.
