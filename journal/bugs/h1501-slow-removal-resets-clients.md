# H1501: an edge without another origin resets its clients during a slow removal

- **Found by:** an independent test (a model) of the fix for H637, from one failure of `test_refused_removal_ends_drain`.
- **Symptom:** during a removal that was refused after 30 s, such an edge reset its clients from 15 s on, and for a moment after the command had ended.
- **Cause:** the drain admitted that edge's connections for only 15 s, as before a restart. The origin also replied to the end of the drain before it had ended it.
- **Fix:** each renewal of the drain's lease (H1500) extends the admission. The origin ends the drain before it replies.
- **Cost:** none.
- **Test:** `scripts/test-regressions H1501`.
