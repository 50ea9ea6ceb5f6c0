# B628: a publisher's `status` omits the bucket's problems

- **Found by:** an independent test (a model).
- **Symptom:** it says `ok` while the administrator's says `bucket_failing`.
- **Cause:** that role may not call the bucket's status route, and the command drops the 403.
- **Fix:** publishers may call the routes of the bucket's and the deletions' reports.
- **Cost:** a publisher sees the bucket's URL and errors, as it does when an upload fails. An origin of release 0.5.0 still refuses it.
- **Test:** `scripts/test-regressions B628`.
