# B611: a paused follower delays every duration (open)

- **Found by:** an independent test (a model).
- **Symptom:** a pause of 15 s across a publish moved an unrelated `--delete-after` deadline by 13 s. No duration ends early.
- **Cause:** `elapsed_time.rs` sets the follower's stopwatch back to the start that it missed, and its next command holds all others to that reading.
- **Untried remedy:** do not start a duration from a reading that has just been set back.
- **Test:** `scripts/test-regressions B611`, an expected failure.
