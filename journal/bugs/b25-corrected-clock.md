# B25: one corrected clock delayed expiry for a day

- **Found by:** the ledger tester (a model).
- **Symptom:** after NTP had stepped the leader's clock, paths expired late by the step, and `history` had future times.
- **Cause:** the leader stopped reading clocks once two wall clocks agreed, so nothing outvoted its own steady clock.
- **Fix:** it reads on until the steady times agree too.
- **Cost:** for 24 h after a backward step, a commit waits up to 1 s for a silent voter.
- **Test:** `B25`.
