# X25: `get` made a set-user-ID root file

**Found by:** the tester of clients and connectors (a model).

**Symptom:** Root's `get -o` over a user's file of mode 4755 left root's file with that mode. The umask also removed permissions
of a replaced file.

**Cause:** The old mode went to `open` whole, and the owner was ignored.

**Fix:** The new file gets the old permission bits without the set-ID and sticky bits, and the old owner where that is permitted.

**Cost:** None.

**Test:** `scripts/test-regressions X25`, whose script fails on 0.3.0.
