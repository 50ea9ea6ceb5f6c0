# H641: a rate rule admits more than it can serve (open)

- **Found by:** an independent test (a model).
- **Symptom:** 200 clients of one allowance of 1 MB/s all got 200, and the median then waited 30 s for a byte, instead of getting 429.
- **Cause:** `traffic/allowance.rs` counts only slices that were sent, so all requests that arrive during a delay see the same balance.
- **Untried remedy:** charge the first slice at admission.
- **Test:** `scripts/test-regressions H641`, an expected failure.
