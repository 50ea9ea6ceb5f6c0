# L13: An excluded path expired

- **Found by:** the publishing tester (a model).
- **Symptom:** the publish said that it "stays public", and it was removed at its earlier expiry time.
- **Cause:** the plan ignored the expiry times of the paths that it kept.
- **Fix:** the publish no longer claims that. It names each such path with its time, which an earlier command confirmed, and says how to
  keep it.
- **Failed attempt:** a deleting publish cleared the times, and then also those of the parents. That made two jobs at one prefix
  restart each other's periods for ever (bug-w29-expiry-restarts.md).
- **Cost:** two more queries in a publish.
- **Test:** `publishing/excluded_path_expires_despite_warning.py`; `plans.rs` in the publishing tests.
