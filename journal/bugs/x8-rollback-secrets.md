# X8: `rollback` served secrets

- **Found by:** the publishing tester (a model).
- **Symptom:** `--prefix` at or below a secret restored it, and `--delete-after` kept a leaked one. A `.git` below an excluded
  directory stayed public.
- **Cause:** only new paths below the prefix were tested, and a path inherited the exclusion of its parent.
- **Fix:** `rollback` tests every component of each path that it writes or omits. `publish` tests the paths below an excluded
  directory, unless another archive owns them.
- **Private files:** `rollback` also restored a file that had become private. In catalog format 5 a publish records the paths that it
  withdraws for that reason, and a rollback across it skips them without `--include-private`. It fails if such a path is public again
  with other content. A withdrawal before format 5, or by a publisher of release 0.3.0, leaves no record.
- **Cost:** none.
- **Test:** `retention/test_rollback_prefix_restores_secret.py`, `retention/test_rollback_delete_after_keeps_secret.py`; `plans.rs` in the
  publishing tests.
- **The fix's own bug,** read by the scans tester (a model): a deliberately published `.git` was half rolled back, with its newer
  references and without its newer objects. Withdrawing the whole secret would destroy a repository that 0.3.0 rolled back, and
  restoring it could serve a leaked password. So `rollback` fails if both generations have the secret and it differs
  (`retention/test_rollback_keeps_changed_secret.py`).

## Withdrawals by release 0.3.0 cannot be recovered

That release wrote the same `Remove` for a private file as for a deleted one, and stored no modes. So the migration has no input that tells them apart.
Treating each of its removals as private would make a rollback across it skip every deleted package, which restores an index without its files.
The case stays as a limit. It ends when the generations from before release 0.4.0 have expired.
