# W231: a busy archive could not be held

- **Found by:** an independent test (a model), by reading.
- **Symptom:** beside three publishers of change lists, `splitkey hold` with a round trip of 300 ms exited with 3. A rollback loses such races too, so no command could stop bad publishes.
- **Cause:** a hold counted as a comparison and a change of its whole prefix. Since [conflicts go by paths](../publish-rate.md#conflicts), some other commit always came first.
- **Fix:** a footprint has its holds in a set of their own. They conflict with later commits and with other holds, but not with earlier changes, because a hold undoes none.
  The command compares only its path's entry, unless it has `--if-generation`.
- **Open:** a hold still races a publish that compares its whole prefix, such as one with `--delete`, and `rollback --hold` races every publish. Run `hold` first.
- **Test:** `W231`, which fails without the fix; `hold_conflicts_only_with_holds_its_own_entry_and_later_changes`.
