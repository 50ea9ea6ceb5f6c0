# L36: An unchanged job published and deleted what it had excluded

- **Found by:** the upgrades tester (a model).
- **Symptom:** after the upgrade, `--exclude 'staff\ only'` and `priv/**/*` matched less than in release 0.3.0, with exit 0.
- **Cause:** [L14's fix](l14-exclude-patterns.md) changed the syntax from globset's to rsync's, and refused only brace lists.
- **Fix:** a publish fails if it would publish or delete a path that only the earlier syntax matches. The same holds for withdrawing a
  secret that `--include-secret` matched. A `+ PATTERN` for the path says that rsync's meaning is intended.
- **Rejected:** matching by both syntaxes would silently differ from rsync again. Refusing each such pattern would stop jobs that it does not affect.
- **Cost:** each path is matched twice, and an affected job fails until its pattern is corrected. `\{a,b}` stays refused for the same
  reason: rsync matches its backslash literally, which is hardly what was meant.
- **Test:** `L36`, which fails without the fix; `path_that_only_an_earlier_release_matched_is_refused`.
