# L21: A step of a sole origin's clock expired paths and generations

- **Found by:** the documents, and then the followups tester (a model).
- **Symptom:** 4 days ahead for 3 s removed both.
- **Cause:** expiry read only the wall clock.
- **Fix:** an origin also computes the time from `CLOCK_BOOTTIME`. Until a step has lasted 24 h, expiry uses the earlier of the
  two times, and a commit the later.
- **Limit:** a process that starts with a wrong clock cannot tell that from having been stopped for that long, and a lasting step
  cannot be told from a correction.
- **Open:** peers report only their wall clocks, so a step on a majority of several origins at once is still believed.
- **Cost:** after a right correction of a sole origin's clock, expiry can be late by the step.
- **Test:** `followups/known_k13_clock_ahead_expires_early.py`; `clock::steady::tests`.
