# L15: `--delete-after` counted the upload

- **Found by:** the publishing tester (a model).
- **Symptom:** after an upload of 20 s, paths with a period of 15 s vanished at the commit.
- **Cause:** the expiry time was computed while planning.
- **Fix:** it is computed and staged after the upload, the replication and the prefetch.
- **Open:** the period still includes the staging of those times and the commit, with any failover or pause of the publisher
  during it. Closing that needs a staged duration which the state machine converts at the commit. That was not attempted.
- **Cost:** one more request.
- **Test:** `publishing/delete_after_counts_upload_time.py`.
