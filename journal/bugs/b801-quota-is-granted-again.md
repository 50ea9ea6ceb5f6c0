# B801: a daily quota counts for each edge, and a restart resets it (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** a client that had used up its quota got 200 at a second edge, and at the first after a crash of the sole origin.
- **Cause:** the count is kept for each edge, so that none can spend another's clients' quotas, and only in memory.
- **Untried remedy:** save the counts, and add a site-wide limit of a few quotas.
- **Test:** `scripts/test-regressions B801`, an expected failure.
