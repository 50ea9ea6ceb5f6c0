# W1: a passthrough connection dropped plaintext and continued

**Found by:** the relay tester (a model).

**Symptom:** A TLS 1.3 client that sent one KeyUpdate in two records got a body with a gap, or the complete response to its next
request.

**Cause:** OpenSSL refuses a write with the retryable WANT_READ while a handshake message is half read. `OrdinarySession::write`
ignored the error, on the assumption that every error is final. No sequence number was used, so later records verified.

**Fix:** The first failed write or close_notify marks the session as failed. It writes nothing more, and `poll_action`, which
follows every transition, aborts the connection. Digest mode shares the session type.

**Rejected or left:** Keeping the plaintext for a retry would serve that client, but needs a second output queue with its own
memory charge. A `Result` from each write would have made every caller responsible for the invariant.

**Cost:** Such a client loses its connection. No stock downloader is known to fragment a KeyUpdate.

**Test:** `scripts/test-regressions W1`, whose scripts fail on 0.3.0.
