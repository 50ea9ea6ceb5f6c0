# H341: apt 3 failed a complete package if it read late after its origin had failed

- **Symptom:** apt 3.0.4, paused with a whole package in its receive buffer, reported "unexpected eof while reading" for it. By reading, it retries a large package but not one under 64 KiB.
- **Cause:** no other origin may send close_notify, and the edge's FIN followed 1 s after the client's last acknowledgement or request. The edge could not know whether apt was waiting for that FIN to repeat a request. See [pipeline-takeover.md](../pipeline-takeover.md).
- **Fix:** the origin sends `RequestsAnswered` whenever it has started a response to each of apt's requests. If the edge has all of that output and no later input, apt awaits nothing, so the FIN waits for apt's next request or close, or for half of `relay.send_timeout`.
- **Cost:** 28 bytes for each batch of apt's responses, in the same write.
- **Remainder:** [H1260](h1260-apt-3-reads-late-with-unanswered-request.md).
- **Test:** `H341` emulates apt 3's read loop on OpenSSL, because the test environment has apt 2.
