# B25: one corrected clock delayed expiry for a day

- **Found by:** the ledger tester (a model).
- **Symptom:** after NTP had stepped the leader's clock, paths expired late by the step, and `history` had future times.
- **Cause:** the leader stopped reading clocks once two wall clocks agreed, so nothing outvoted its own steady clock.
- **Fix:** it reads on until the steady times agree too.
- **Cost:** for 24 h after a backward step, a commit waits up to 1 s for a silent voter.
- **Test:** `B25`.
- **Its setup failed at times,** and timers aligned to Unix time were suspected. They were not the cause: openraft draws a follower's election timeout again only when it campaigns.
  With correct clocks, 4 of 40 runs needed 9 to 20 restarts of the leader before the chosen origin won. `elect_leader` lets it campaign first, and needed at most 4.
