# L14: `--exclude` differed from rsync

- **Found by:** the publishing tester (a model).
- **Symptom:** `/pool/**.iso` and 11 other patterns of 42 matched other paths than in rsync, so excluded files were published and
  protected ones deleted.
- **Cause:** the patterns went to globset, which has another syntax. `--include-secret` shares the parser.
- **Fix:** `exclude.rs` translates rsync's syntax to regular expressions over bytes, with character classes, the prefixes `- ` and
  `+ `, and `!`. A malformed wildcard is refused.
- **Wrong first fix:** `{a,b}` became literal, as in rsync. The scans tester (a model) noted that a job which relied on globset would
  then publish what it had excluded, with exit 0. Such a list is now refused (`publishing/test_exclude_braces_match_nothing.py`).
- **Cost:** `a/**/d` no longer matches `a/d`, as documented, and `[{]` is needed for a literal brace before a comma.
- **Test:** `exclude::tests::patterns_match_as_in_rsync` compares several hundred written and generated patterns with the
  installed rsync (3.5.0 when it was written); `publishing/test_exclude_double_asterisk_stops_at_slash.py`.
