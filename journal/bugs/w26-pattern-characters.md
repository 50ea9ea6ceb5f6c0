# W26: patterns did not match

- **Found** by the connectors tester (a model). `listings = false` did not apply with `/private{,-old}/`, `/caf[eé]/` or `?` for `é`.
- **Cause.** globset drops empty alternatives by default, and matches bytes.
- **Fix.** Empty alternatives are enabled, and globset's expression is compiled for characters. An invalid byte sequence in a path counts as one character.
- **Cost.** Patterns that used `??` for a character of two bytes must change.
- **Test.** `scripts/test-regressions W26`.
