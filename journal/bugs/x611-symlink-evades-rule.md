# X611: a symlink serves a file that a rule denies

- **Found by:** an independent test (a model).
- **Symptom:** with `/releases/12` denied and the symlink `stable -> releases/12`, the file got 200 below `/stable`.
- **Cause:** rules saw only the request's path.
- **Fix:** the rules are also evaluated for each symlink that the request follows, and for its target. Each result with `paths` applies as well.
- **Rejected:** letting a rule match if any of those paths does. An early `allow` or `limit` of the target would then override a `deny` of the request's path.
  Matching only the final target misses a denied directory of symlinks.
- **Limit:** a rule for a path below a symlink does not cover the target's own path. A copy of the content at another path is another file.
- **Cost:** a site with rules resolves each path twice.
- **Tests:** `X611`, and `symlink_adds_the_rules_of_its_steps_that_have_paths`.
