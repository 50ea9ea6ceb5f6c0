# B880: a rule for a symlink overrides an earlier exception below it

- **Found by:** an independent test (a model) of the fix of [X611](x611-symlink-evades-rule.md).
- **Symptom:** with `allow /stable/SHA256SUMS` before `deny /stable`, the file got 403 if `stable` was a symlink. Release 0.5.0 served it.
- **Cause:** the rules were evaluated for the symlink's bare path, which the exception does not match.
- **Fix:** they are evaluated for the symlink's path with the components that remain to be resolved.
- **Cost:** on a site with rules, a request copies its path once for each symlink.
- **Test:** `B880`.
