# H341: apt 3 fails a complete package if it reads late after its origin has failed (open)

- **Symptom:** apt 3.0.4, paused with a whole package in its receive buffer, reported "unexpected eof while reading" for it. By reading, it retries a large package but not one under 64 KiB.
- **Cause:** no other origin may send close_notify, and the edge's FIN follows 1 s after the client's last acknowledgement or request. See [pipeline-takeover.md](../pipeline-takeover.md).
- **Test:** `H341` emulates apt 3's read loop on OpenSSL, because the test environment has apt 2. `H340 --tagged` fails with a real apt 3 first in `PATH`.
