# H402: a starved machine refuses requests during restarts in place (open)

- **Found by:** the fault suite, in four runs of 5 to 8 origins beside builds and tests, at load averages of 200 to 650 on 32 cores.
- **Symptom:** 32 to 146 requests got `no_quorum` after 1.5 s while healthy origins restarted in place. In one run, the restart itself was refused.
- **Cause:** not traced. In the two runs whose logs were read at that moment, the leader changed about once a second. Origins measured round trips of 100 to 250 ms on loopback, so a lack of CPU time is the suspect.
  The suite has not run on an idle machine with catalog format 7, so a fault of the restart itself is not ruled out.
- **Test:** none; seed 3 of `scripts/test-faults` showed it.
