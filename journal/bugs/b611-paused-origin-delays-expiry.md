# B611: a paused follower delays every duration

- **Found by:** an independent test (a model).
- **Symptom:** a pause of 15 s across a publish moved an unrelated `--delete-after` deadline by 13 s. No duration ends early.
- **Cause:** `elapsed_time.rs` sets the follower's stopwatch back to the start that it missed, and its next command holds all others to that reading.
- **Fix:** an origin whose stopwatch was set back by over a second asks the others for theirs, and continues from the latest. Their readings pass the same limit as those in the log, so no duration ends early.
- **Rejected:** having the leader replace the reading of a forwarded command, which would have to open every kind of command.
- **Cost:** one request to each origin after such a pause. A command within that round trip still has the old reading.
- **Test:** `scripts/test-regressions B611`.
