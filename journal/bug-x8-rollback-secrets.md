# X8: `rollback` served secrets

- **Found by:** the publishing tester (a model).
- **Symptom:** `--prefix` at or below a secret restored it, and `--delete-after` kept a leaked one. A `.git` below an excluded
  directory stayed public.
- **Cause:** only new paths below the prefix were tested, and a path inherited the exclusion of its parent.
- **Fix:** `rollback` tests every component of each path that it writes or omits. `publish` tests the paths below an excluded
  directory, unless another archive owns them.
- **Open:** `rollback` still restores a file that has become private. The catalog would have to record why a path was withdrawn;
  that was not attempted.
- **Cost:** none.
- **Test:** `publishing/rollback_prefix_restores_secret.py`, `publishing/rollback_delete_after_keeps_secret.py`; `plans.rs` in the
  publishing tests.
- **The fix's own bug,** read by the scans tester (a model): a deliberately published `.git` was half rolled back, with its newer
  references and without its newer objects. Withdrawing the whole secret would destroy a repository that 0.3.0 rolled back, and
  restoring it could serve a leaked password. So `rollback` fails if both generations have the secret and it differs
  (`publishing/rollback_keeps_changed_secret.py`).
