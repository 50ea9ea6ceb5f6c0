# H638: `declare-stopped` waits out a read group's lease (open)

- **Found by:** an independent test (a model).
- **Symptom:** with a long `read_group_lease`, the command ends with an unknown outcome, and publishes fail for up to 11 minutes while advising it.
- **Cause:** the leader waits for the lease while it holds `change_lock` and a site-wide `Prepare`.
- **Untried remedy:** let the declaration end that wait.
- **Test:** `scripts/test-regressions H638`, an expected failure.
