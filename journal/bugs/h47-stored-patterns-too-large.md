# H47: After the upgrade, a site with many patterns answered 500

- **Found by:** the packages tester (a model).
- **Symptom:** Settings that 0.3.0 had accepted no longer parsed, while `restart` and `/ready` reported success.
- **Cause:** W26's fix matches characters, whose automaton is larger, within the library's default limit of 10 MiB.
- **Fix:** The limit is 512 MiB, and since X31 applies to each pattern.
- **Cost:** Such settings take more memory than under 0.3.0.
- **Test:** `scripts/test-regressions H47`, which fails without the fix.
