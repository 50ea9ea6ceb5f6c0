# L17: generation numbers repeated after a loss of history

**Found by.** The mirrors tester (a model).

**How it showed.** After `restore`, a publish was confirmed as generation 3 again, and an old job with `--if-generation 3` undid
it.

**Cause.** The counter continued from the backup. The same held for `recover --accept-data-loss` and a second `bootstrap`.

**Fix.** In format 4, the first commit after a recorded loss takes 1,000 times the loss's date as its number. That date is part of
every format, so it also covers a loss that was recorded before the format was raised.

**Rejected.** Adding a constant gives two restores of one backup the same numbers.

**Cost.** Numbers then have 13 digits. Like the dates after a loss, this needs a clock that is not set back to before an earlier
loss.

**Test.** `backup/test_restore_reuses_generation_numbers.py`; `generation_numbers_of_a_lost_history_are_skipped`.

**Missed at first.** A backup of format 3 could commit before the leader raised the format, as the persistence tester (a model) showed in
`backup/test_restore_of_old_backup_reuses_generation.py`. `restore` now raises it, so every origin needs this release. A second
`bootstrap` had the same race, and now raises it before the first election: `second_bootstrap_starts_in_the_latest_format`.
