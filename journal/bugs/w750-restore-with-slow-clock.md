# W750: a sole origin restored with a clock before the backup's time

- **Found by:** a developer (a model), as a limit of [W42](w42-history-loss-with-one-clock.md).
- **Symptom:** with the clock 10 days behind, a restored file was dated 10 days before its lost version, so clients that compare dates keep that version.
- **Cause:** a sole origin has no other clock for the date of the loss, and `restore` ignored the one other reading that it has.
- **Fix:** a sole origin refuses a restore while its clock is over 5 minutes before the backup's time. Taking that time instead is not enough, because the lost versions are later still.
- **Cost:** if the backup's machine had the wrong clock, the operator needs `--trust-clock`.
- **Test:** `W750`. [W751](w751-slow-clock-with-old-backup.md) remains.
