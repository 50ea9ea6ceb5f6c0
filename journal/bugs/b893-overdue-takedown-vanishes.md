# B893: `takedown_overdue` came late, and vanished at each change of the collector

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** with deletions refused at three origins, `status` reported it after 25 s instead of 15 s, and then only at times.
- **Cause:** a failure moves the work to the next origin, and each counted the time from its own first attempt.
- **Fix:** the reply to a lease says whether the purges fail, work or have not been tried. The leader counts the time across its collectors, and reports the failure while the collector does not.
- **Cost:** none.
- **Test:** `scripts/test-regressions B893`.
