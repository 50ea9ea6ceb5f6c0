# H36: a paused edge timed its clients out

**Found by:** the core tester (a model).

**Symptom:** After a pause of over 60 s, an edge reset clients that had read everything.

**Cause:** Timeouts ran before the writes, and counted the edge's own pause.

**Fix:** A connection that is scheduled to write, or whose socket is empty, makes progress. The first attempt had only the former, and
failed: the poll that a pause interrupts returns no events, so the sweep runs before anything is scheduled.

**Cost:** None.

**Test:** `scripts/test-regressions H36`, whose scripts fail on 0.3.0.
