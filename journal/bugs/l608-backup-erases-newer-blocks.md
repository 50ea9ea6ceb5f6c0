# L608: a scheduled backup erased the only copy of lost rules and blocks

- **Found by:** an independent test (a model).
- **Symptom:** after a restore from an older snapshot of the same generation, the next run exited with 0 and replaced the newer catalog. A second preserved catalog of one generation would also have replaced the first.
- **Cause:** an equal last commit counted as descent, and a list of fields stood for all state that changes without a commit. Release 0.5.0 added fields that the list lacked.
- **Fix:** only the log proves descent; without that proof the previous catalog is preserved under an unused name. See [the design](../backup.md#proof-of-descent).
- **Cost:** a backup of release 0.3.0, which has no log history, is preserved once. A restored catalog holds the backup's log history, about 20 bytes for each election.
- **Test:** `L608`.
