# H99: an expired ECDSA certificate was preferred to a valid RSA one

- **Found by:** the downloads tester (a model).
- **Symptom:** curl, wget and `get` failed at an origin that was ready.
- **Cause:** each host's certificates were selected once, whatever their dates.
- **Fix:** a host gets expired certificates only if it has no other, and the selection is repeated within a second of an expiry.
- **Cost:** RSA handshakes take more CPU time until the renewal.
- **Test:** `H99`, which fails without the fix.
