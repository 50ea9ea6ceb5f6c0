# H620: a learner with an unwritable disk stops serving (open)

- **Found by:** an independent test (a model).
- **Symptom:** once it needs a snapshot, a learner whose disk is full or read-only answers 503 until the disk works. A voter with that fault keeps serving.
- **Cause:** to avoid its promotion (H49), it withholds the reply to the snapshot, and the leader sends no entry until that reply comes.
- **Untried remedy:** reply at once, and report the disk's state separately to the code that promotes.
- **Test:** `scripts/test-regressions H620`, an expected failure.
