# W90: apt-offline saved nothing and exited with 0

- **Found by:** an independent test.
- **Cause:** it reads `Content-Length`, which urllib's chunked responses lacked.
- **Fix and cost:** see [Recognizing a client once](../client-capabilities.md#content-length-for-python).
- **Test:** `tests/regressions/clients/test_apt_offline_needs_length.py`.
