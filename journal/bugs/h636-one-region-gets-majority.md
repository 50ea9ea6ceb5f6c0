# H636: one region can hold a majority of the votes (open)

- **Found by:** an independent test (a model).
- **Symptom:** with regions of three, three and two origins, the loss of the first stops publishing until `recover --accept-data-loss`, although five origins run.
- **Cause:** voters are the first five names, and a lost vote goes to the first learner by name.
- **Untried remedy:** choose voters evenly across regions, and rebalance existing sites.
- **Test:** `scripts/test-regressions H636`, an expected failure.
