# W721: a `store move` whose reply is lost starts again after its cancellation

- **Found by:** an independent test (a model).
- **Symptom:** the connection of `store move bucket` fails after the move has started, and `store move local` cancels the move. The first command then
  reconnects, moves the content to the bucket and exits with 0. That breaks REP-5.
- **Cause:** `crates/replication/src/bucket/routes.rs` registers `StartMove` with `add_rpc`, which ignores the request's ID, and each attempt reads the
  current `phase_version`. By reading, `ResumeCollection` and `ReplaceSite` ignore the ID too.
- **Fix:** the start of a move is an ordered command with the request's ID. A request that finds its target phase records its ID too.
- **Not changed:** `store resume-collection` and `--replace-site` have no opposite command that a repetition within their 20 s could undo.
- **Cost:** one log entry for a `store move` that changes nothing.
- **Test:** `bucket/test_repeated_move_undoes_cancellation.py`.
