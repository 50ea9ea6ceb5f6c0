# H1492: several origins admit more paced downloads than the proxy waits for (open)

- **Found by:** a tester of fixes (a model).
- **Symptom:** with an edge that spreads its connections over three origins, `splitkey proxy` reset 3 of 10 simultaneous downloads at a shared 20 kB/s after their 200, and in one of two runs 7 of 80 at 1 MB/s. With one origin it reset none.
- **Cause:** by reading, origins share their counts five times a second, so each admits a burst up to the 5 s of [H645](h645-rate-rule-times-out-digest-client.md). Slices then come over 8 s apart, the proxy abandons the session, and its resumptions get 429.
- **Tried:** nothing. Slices that shrink as the wait grows would bound the silence, whatever was admitted.
- **Test:** `scripts/test-regressions --manual H1492`, an expected failure.
