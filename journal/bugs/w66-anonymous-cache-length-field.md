# W66: W57 remained behind a squid that does not name itself

- **Found by:** the caches tester (a model). No release has the bug.
- **Symptom:** wget saved HTTP framing and exited with 0.
- **Cause:** squid puts `Connection` last, which passed for wget's order.
- **Fix:** wget's three fields must be adjacent, apart from `Host`. squid adds `Cache-Control` between them.
- **Limit:** a cache that forwards wget's fields unchanged cannot be told from wget.
- **Test:** `W66`, which fails without the fix.

## Still open

The limit has no test, because no cache is known that forwards wget's fields unchanged.
