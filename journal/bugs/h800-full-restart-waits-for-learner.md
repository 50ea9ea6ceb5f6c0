# H800: after a full restart, the site waits for every origin (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** with all five voters running and one learner stopped, every request gets 503 until the operator runs `recover --without`. A disk that refuses writes has the same effect.
- **Cause:** a restarted origin has no vote until a [recovery](../rejoin-and-recovery.md) has compared all disks, any of which might have been rolled back.
- **Failed attempt:** resume once all voters answer with intact disks and equal logs, and only learners are silent. The model of membership histories finds a lost entry with that planner
  (`recovering_without_a_silent_learner_loses_entries`). The model has three voters; with five, C and D stop, and E is removed and added again, which gives its vote to the learner X. A publish commits on A, B and X. Then A, B and E
  return with disks from before C stopped, and X stays down. That is a minority of the voters and one learner, which the manual allows.
- **Why no rule on the reports can work:** those five reports equal the ones after an ordinary restart without X, byte for byte.
- **What would:** a promotion that needs every new voter's disk, so that each intact voter knows all others. It would block the replacement of a voter while a second is down, and no log of release 0.5.0 obeys it.
- **Test:** `scripts/test-regressions H800`, an expected failure.
