# W28: A relative target of an HTTPS record became a top-level name

- **Found by:** the packages tester (a model).
- **Symptom:** `a HTTPS 1 cdn` was served with the target `cdn.`.
- **Cause:** hickory's parser does not apply the origin to that name.
- **Fix:** `parse_zone_text` appends it.
- **Cost:** None.
- **Test:** `scripts/test-regressions W28`, which fails without the fix.
