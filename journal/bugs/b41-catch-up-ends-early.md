# B41: An origin ended its catch-up while it lacked every file

- **Found by:** a developer (a model), from a rare failure of `catch_up_shows_what_is_left`.
- **Symptom:** `status` showed a wiped origin as caught up, and edges were told so.
- **Cause:** After a failed repair, the catch-up ends if no member has the missing blobs. A member that did not answer, or that the origin did not
  know yet, counted as one without them.
- **Fix:** That conclusion needs the answers of a quorum.
- **Rejected:** Waiting for every member. With a lost file and a dead origin, no catch-up would end.
- **Cost:** None.
- **Test:** `catch_up_does_not_end_while_the_other_origins_are_unreachable`, which fails without the fix.
