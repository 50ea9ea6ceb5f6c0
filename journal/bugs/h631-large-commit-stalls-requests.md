# H631: a very large commit stalled the whole site

- **Found by:** an independent test (a model).
- **Symptom:** unrelated requests waited about 1 s while a million replaced files were committed, and got 503 when as many were set to expire.
- **Cause:** the state machine merges every change in an existing directory, and every read barrier waited for that.
- **Fix:** while an origin applies a commit, it answers from the state before it, with the commit's paths as an open change. Only the requests for those paths wait, and they
  wait up to 10 s instead of getting 503 after 1.5 s. See [large publishes](../large-publishes.md).
- **Cost:** each origin decodes each command once more, when it appends the entry.
- **Test:** `scripts/test-regressions --manual H631`, which needs 4 GB; `only_requests_pass_a_commit_that_is_being_applied` and `pending_changes_affect_every_request_whose_response_they_alter`.
