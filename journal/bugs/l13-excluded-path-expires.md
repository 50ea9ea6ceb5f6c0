# L13: An excluded path expired

- **Found by:** the publishing tester (a model).
- **Symptom:** the publish said that it "stays public", and it was removed at its earlier expiry time.
- **Cause:** the plan ignored the expiry times of the paths that it kept.
- **Fix:** the publish no longer claims that. It names each such path with its time, which an earlier command confirmed, and says how to
  keep it.
- **Failed attempt:** a deleting publish cleared the times, and then also those of the parents. That made two jobs at one prefix
  restart each other's periods for ever (w29-expiry-restarts.md).
- **Cost:** two more queries in a publish.
- **Test:** `retention/test_excluded_path_expires_despite_warning.py`; `plans.rs` in the publishing tests.

## No design keeps the path and PUB-11

The open case has three commands: a publish of the path, a `--delete-after` publish that omits it, and one that excludes it. A full
job followed by a quick job that excludes a large directory runs the same commands, with the same credential and source. For those,
PUB-11 requires the removal on time: "later publishes do not extend it". No input tells the two apart, so a design can serve only one.
`retention/test_excluding_publish_extends_expiry.py` has these commands and expects the removal, as release 0.3.0 does it. PUB-9 holds as
written, because the earlier, confirmed command deletes the path.

| Design | Passes W29's two jobs | Breaks PUB-11 for the full and the quick job |
|---|---|---|
| Clear the time only if the patterns are a superset of those that set it | Yes | Each quick job restarts the period, for ever |
| Suspend the time until a publish omits the path again | Yes | The path stays until the next full job, if there is one |
| Refuse the excluding publish | No | No, but the path still expires, and the quick job fails until then |

Archives as records change nothing here: both sequences have one archive, one credential and the same commands.
