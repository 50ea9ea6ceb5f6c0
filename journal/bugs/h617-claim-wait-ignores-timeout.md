# H617: the wait for a claim ignores `--timeout` (open)

- **Found by:** an independent test (a model).
- **Symptom:** a publish with `--timeout 5s` was still waiting after 40 s, and had printed nothing.
- **Cause:** neither the origin's route (`admin/claims.rs`) nor the publisher limits that wait.
- **Untried remedy:** return every few seconds with the claimant's name, and exit with 3 at the timeout.
- **Test:** `scripts/test-regressions --manual H617`, an expected failure.
