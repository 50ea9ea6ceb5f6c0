# H652: a short pause of an origin cuts paced downloads (open)

- **Found by:** an independent test (a model).
- **Symptom:** under a rate rule, a pause of 3 s closed downloads that were 10 s old, which should wait for 5 minutes.
- **Cause:** the edge takes 2 s without progress for the end of a response, and paced downloads wait longer than that between slices.
- **Untried remedy:** let the origin mark the end of each response.
- **Test:** `scripts/test-regressions H652`, an expected failure.
