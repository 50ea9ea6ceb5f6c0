# L15: `--delete-after` counted the upload

- **Found by:** the publishing tester (a model).
- **Symptom:** after an upload of 20 s, paths with a period of 15 s vanished at the commit.
- **Cause:** the expiry time was computed while planning.
- **Fix:** in catalog format 5 the publisher stages the duration, and the state machine adds the commit's time.
- **Failed attempt:** computing the time after the upload still counted the staging, and any failover or pause before the commit. It
  remains for earlier formats.
- **Limit:** a log entry cannot know when it will commit, so the period includes the replication of that one entry.
- **Cost:** one more request, and a pass over the directories with expiring paths at the commit.
- **Test:** `retention/test_delete_after_counts_upload_time.py`, also with `--staging`.
