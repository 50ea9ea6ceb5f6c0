# T4: The checker allowed failures that the promises forbid

- **Found by:** a review of the checks (a model).
- **Symptom:** histories passed with H1. A 412 at a redirect that had never moved would have passed too.
- **Cause:** no rule covered restarts in place. The only such fault cut origins off and drained for 2 s, so it justified any refusal or cut.
  The redirect rule allowed 412 for every range without an entity tag.
- **Fix:** `restart-healthy-nodes` replaces every node with the default `drain_timeout`, during slow downloads whose connections are then reused.
  No response may be cut, each connection's first request must be answered, and only overload may cause a 503. A 412 needs a range without
  a validator, and a move that has begun. The workload's redirect first moves in version 8 of the settings instead of 2.
- **Wrong guess:** that since W5 only the target answers 412. The redirect's own URL has had other content, so it is guarded too.
- **Still allowed:** a later request may cross the server's close, and a 503 to `HEAD` names no reason. Expiry may be early only while two
  clock faults overlap, which the fix of L21 had already made the rule.
- **Result:** on 0.3.0, the run of [T5](t5-missing-faults.md) found H1 in each of the 7 runs that reached the end of the restarts,
  with 12 to 22 refusals. No run was aimed at H14: the clients that pipeline read faster than it needs.
- **Test:** `restart_of_healthy_nodes_may_fail_no_request` and `only_a_moved_redirect_refuses_a_range` in `tools/checker/tests/histories.rs`.
