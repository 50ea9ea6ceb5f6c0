# H480: origins that get no CPU time for a second fail a few first requests (partly open)

- **Found by:** the fault suite, after [H402](h402-starved-restart-refusals.md)'s fix: `--seed 483 --origins 5`, a development build, at a load average of 430 on 32 cores.
- **Symptom:** 12 requests failed during one round of healthy restarts. Ten first requests were closed without a response, and two got `no_quorum` after 7 s. The leader stayed.
- **Causes:** an edge cannot tell a starved origin from a dead one. The cases reproduce both mechanisms. That they caused these 12 failures is inferred from the nodes' logs:
  the history was not kept, and the report details only three of the closes.
  1. **Closes.** After `relay.silence_timeout` (1.2 s), an edge closes a link's waiting connections (`sweep_connections`), [as designed](../../docs/availability.md#a-silent-origin). No restart is needed.
     The three requests began 8 to 9 s before the next origin's handover, and ended without the `close_notify` that a draining origin sends. Within 4 s, two of their edges replaced
     links to an origin that was not restarting, which takes the same silence.
  2. **Refusals.** `LinkHealth` ranks `NotAccepting` above `Unresponsive`. When all serving origins leave a ping unanswered for `relay.failover_timeout` (250 ms), an edge therefore opens connections
     at a successor that is not yet a member. That lasted 10 s here, during which edges replaced silent links to three of the four other origins. The successor's barrier
     timeout had grown to 6 s with its election timeout, which fits the 7 s.
- **Wrong guess:** that the successor announced itself as accepting too early. A shard starts without a quorum, and says so until a barrier succeeds.
- **Fix of the refusals:** while an origin that was accepting has been silent for under 10 s, an edge opens no connection at an origin that has never been accepting on its link. That tells a joining origin from a draining one without a new frame.
- **Failed attempt at the closes:** keeping a connection without any response until its link had been silent for 10 s. The case passed. But with an origin that stayed paused, that request was closed after 10.05 s instead of 1.3 s,
  which breaks the close within 2 s that lets every other client retry, and reaches pacman's own timeout. An edge cannot tell the two pauses apart in time, and no other origin can decrypt the request. Operators can raise `relay.silence_timeout`.
- **Test:** `H480`, one case for each cause, with SIGSTOP for the starvation. The first is an expected failure. The second kills and starts its origin instead of restarting it in place, so that its links to the others can be stalled first.
