# B35: `status` said that an edge's refusals had ended while it refused everyone

- **Found by:** the answers tester (a model).
- **Symptom:** In a fleet with 100 times that edge's requests, the problem was only a warning.
- **Cause:** B10's fix compared one edge's refusals with the whole site's requests.
- **Fix:** An edge's refusals have ended only if the last seconds have none.
- **Cost:** None.
- **Test:** `scripts/test-regressions B35`, which fails without the fix.
