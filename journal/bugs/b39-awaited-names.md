# B39: Commands waited for too many of the origins' names, or too few

- **Found by:** the budgets tester (a model).
- **Symptom:** With two origins, one silent name delayed every command by 12 s. With two of three names in /etc/hosts and a silent first name server,
  `status` showed the third origin as unreachable.
- **Cause:** B36's fix waited for a majority of the names. No count suits both a command that needs some origins and one that reports on each.
- **Fix:** `status` and `doctor` wait for every name, and other commands for half of them.
- **Cost:** `status` and `doctor` take 12 s if no name server answers for one origin.
- **Test:** `scripts/test-regressions B39`, which fails without the fix.
