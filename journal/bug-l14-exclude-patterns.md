# L14: `--exclude` differed from rsync

- **Found by:** the publishing tester (a model).
- **Symptom:** `/pool/**.iso` and 11 other patterns of 42 matched other paths than in rsync, so excluded files were published and
  protected ones deleted.
- **Cause:** the patterns went to globset, which has another syntax. `--include-secret` shares the parser.
- **Fix:** `exclude.rs` translates rsync's syntax to regular expressions over bytes, with character classes, the prefixes `- ` and
  `+ `, and `!`. A malformed wildcard is refused.
- **Cost:** a pattern that relied on globset changes its meaning: `{a,b}` is literal, and `a/**/d` no longer matches `a/d`.
- **Test:** `exclude::tests::patterns_match_as_in_rsync` compares several hundred written and generated patterns with the
  installed rsync (3.5.0 when it was written); `publishing/exclude_double_asterisk_stops_at_slash.py`.
