# H480: origins that get no CPU time for a second fail a few first requests (open)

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
- **Options, neither built:** a longer silence before the close delays every client of a dead origin; operators can raise both timeouts. Preferring `Unresponsive` links would send clients to a
  dead origin while a draining one can still answer, because `Status` does not tell a drain from a missing quorum.
- **Test:** `H480`, one expected failure for each cause, with SIGSTOP for the starvation. The second kills and starts its origin instead of restarting it in place, so that its links to the others can be stalled first.
