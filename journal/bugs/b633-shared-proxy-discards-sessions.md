# B633: a shared proxy repeats handshakes

- **Found by:** an independent test (a model).
- **Symptom:** 24 runs of apt caused a handshake for every fifth download, so origins sent 5.5% of files of 25 kB.
- **Cause:** the client keeps 64 idle sessions, although the proxy uses up to 2,048.
- **Fix:** the limit is deleted. The pool never has more sessions than were in use at once, and servers close idle ones.
  The case has about 900 handshakes for 14,400 downloads instead of 4,800, and a share of 5.8% instead of 9.6%. The rest is [B1383](b1383-revalidations-exceed-origin-share.md).
- **Cost:** the sessions of a burst keep their buffers until the server's idle timeout.
- **Test:** `scripts/test-regressions B633`.
