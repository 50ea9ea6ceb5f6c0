# X10: a long manifest aborted the origin

**Found by:** the relay and libraries testers (models).

**Symptom:** One digest-mode request for 512 ranges of a file with a `Content-Type` of 2 kB ended the process.

**Cause:** All output of the TLS library went into one `Raw` frame, whose encoder asserts a length of at most 1 MiB.

**Fix:** Both writers of `Raw` frames, for the handshake and after it, split at the limit.

**Cost:** None.

**Test:** `scripts/test-regressions X10`, whose scripts fail on 0.3.0.
