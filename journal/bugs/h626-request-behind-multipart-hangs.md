# H626: a request behind a multipart response waits for a silent origin (open)

- **Found by:** an independent test (a model).
- **Symptom:** with one of three origins paused, over half of the pipelining clients got neither a response nor a close within 20 s. By reading, they wait 5 minutes.
- **Cause:** the edge infers a response's end from its last range, and the closing boundary resets that flag, so the connection looks like a running download.
- **Untried remedy:** let the origin mark the end of each response.
- **Test:** `scripts/test-regressions H626`, an expected failure.
