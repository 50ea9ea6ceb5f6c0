# L54: a loss that was recorded on a running quorum reused generation numbers

- **Found by:** the lineages tester (a model).
- **Symptom:** in catalog format 3 with one origin lost, a publish after `recover --accept-data-loss` got the number of a lost one. A job with that
  `--if-generation` then undid it.
- **Cause:** [L44's fix](l44-forced-recovery-during-upgrade.md) raised the format only in a recovery that starts an epoch.
- **Fix:** a running quorum raises it by the same rule, before it records the loss.
- **Cost:** below format 4, the command refuses while a running origin has an older release, and a stopped origin needs this release to return.
- **Test:** `L54`, which fails without the fix.
