# W32: `wget -N --user-agent` kept a truncated file

- **Found by:** the packages tester (a model).
- **Symptom:** W24's case remained with another `User-Agent`.
- **Cause:** wget was recognized only by that field.
- **Fix:** It is also recognized by `Accept-Encoding: identity` with its capitalized `Connection` values.
- **Cost:** W24's cost applies to those requests too.
- **Test:** `scripts/test-regressions W32`, which fails without the fix.
