# B628: a publisher's `status` omits the bucket's problems (open)

- **Found by:** an independent test (a model).
- **Symptom:** it says `ok` while the administrator's says `bucket_failing`.
- **Cause:** that role may not call the bucket's status route, and the command drops the 403.
- **Untried remedy:** allow publishers that route.
- **Test:** `scripts/test-regressions B628`, an expected failure.
