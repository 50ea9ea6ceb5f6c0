# L13: An excluded path expired

- **Found by:** the publishing tester (a model).
- **Symptom:** the publish said that it "stays public", and it was removed at its earlier expiry time.
- **Cause:** the plan ignored the expiry times of the paths that it kept.
- **Fix:** a deleting publish clears them, except in an archive inside its own. Otherwise the warning gives the time: if a publish
  without `--delete` cleared them, the first stage of a two-stage mirror job would restart every period.
- **Cost:** two more queries in a publish.
- **Test:** `publishing/excluded_path_expires_despite_warning.py`; `plans.rs` in the publishing tests.
- **Twin,** read by the scans tester (a model): the parents of an excluded file kept their expiry times. The file survived, but `ls`
  announced the removal. They lose them too (`publishing/excluded_path_expires_with_parent.py`).
