# B7: A publish without changes failed after a lost reply

- **Found by:** the history and publishing testers (models).
- **Symptom:** in a failover it exited 1 with "the publication was aborted or has timed out".
- **Cause:** a commit without changes left the generation as it was, and `get_outcome` took that for a publication that had not
  committed.
- **Fix:** a repeated commit finds the outcome of the first.
- **Cost:** none.
- **Test:** `publishing/test_unchanged_publish_fails_after_lost_reply.py`.
