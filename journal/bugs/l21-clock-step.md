# L21: A step of a sole origin's clock expired paths and generations

- **Found by:** the documents, and then the followups tester (a model).
- **Symptom:** 4 days ahead for 3 s removed both.
- **Cause:** expiry read only the wall clock.
- **Fix:** an origin also computes the time from `CLOCK_BOOTTIME`. Until a step has lasted 24 h, expiry uses the earlier of the
  two times, and a commit the later.
  Peers report both times, so a step on a majority is ignored too. The file `blobs/clock` carries a sole origin's steady time across
  a restart; after a reboot, the downtime counts as a step.
- **Failed attempt:** using that file on several origins overruled a majority that had started with a new time, which must decide.
- **No fix is left for a majority's start:** PUB-18 says that expiry follows a majority's clocks. The open case restarts two of three
  origins some days ahead and expects no expiry. `a_leader_whose_clock_is_ahead_expires_nothing_early` does the same and, by that
  promise, expects it. They differ only in whether the clocks go back later.
- **Limit:** a step that lasts 24 h cannot be told from a correction, and the first start on an empty disk has nothing to compare
  with. Commits are [dated late](b34-corrected-sole-clock.md) for 24 h after a backward correction.
- **Cost:** after a right correction on a majority, or a sole origin's reboot, expiry is late by the step or the downtime, for at
  most 24 h.
- **Test:** `retention/test_clock_ahead_expires_early.py`, also with `--restart`; `clock::steady::tests`.

## Closed by [elapsed time](../elapsed-time.md)

In catalog format 7 no wall clock affects a duration, and the filter for steps is deleted.
