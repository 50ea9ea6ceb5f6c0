# H51: `restart` checked the quorum 17 s before the handover

**Found by:** the handover tester (a model).

**Symptom:** A peer that died while the restarting origin waited for first requests left two of three origins refusing everything.

**Cause:** H1's fix put a wait of up to 15 s between the successor's check and the handover, and the wait could not be undone.

**Fix:** The old process repeats the check after the wait. If that fails, or the successor has exited, it accepts connections
again and the restart is refused.

**Cost:** One more survey of the origins per restart. A peer that dies in the 2 s of the notice is still a second failure.

**Test:** `scripts/test-regressions H51`.
