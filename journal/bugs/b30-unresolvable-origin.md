# B30: one unresolvable name delayed every command

**Found by:** the handover tester (a model).

**Symptom:** After H9's fix, a command waited 12 s if one origin's name got no answer, and gave up after 60 s if none did.

**Cause:** Commands waited for the names of all origins, and a connection waited for a whole lookup as long as none had succeeded.

**Fix:** A command waits for a majority of the names (see B36), and 500 ms for the others. Only a name's first lookup is awaited, for
12 s from its start.

**Cost:** None.

**Test:** `scripts/test-regressions B30`.
