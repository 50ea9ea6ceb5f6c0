# W40: `wget -N --compression --user-agent` kept a truncated file

- **Found by:** the answers tester (a model).
- **Symptom:** W24's case remained with both options.
- **Cause:** W32's fix expected `Accept-Encoding: identity`.
- **Fix:** It also accepts `gzip` beside `Accept: */*`.
- **Cost:** None.
- **Test:** `scripts/test-regressions W40`, which fails without the fix.
