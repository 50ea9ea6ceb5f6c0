# H480: a starved machine still fails a few requests during restarts in place (open)

- **Found by:** the fault suite, after [H402](h402-starved-restart-refusals.md)'s fix: `--seed 483 --origins 5`, a development build, at a load average of 430 on 32 cores.
- **Symptom:** 12 requests failed during one round of healthy restarts. Ten first requests were closed without a response, and two got `no_quorum` after 7 s. The leader stayed.
- **Cause:** not traced. Edges were replacing their relay links to origins that had not restarted, which could explain the closes. The two refusals fell into the 10 s between
  a successor's start and its admission as a learner, so it may have taken connections before it could follow the log.
- **Test:** none.
